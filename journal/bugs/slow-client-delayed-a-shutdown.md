# A client that read no replies delayed a gateway's restart for all volumes

**Found by** an independent test of clients. After SIGTERM, a neighbor's volume was unserved for over 8 s.

**Cause.** The gateway waited for the slow client until the process's own timeout, and so released no volume.

**Fix.** The 2 s for the delivery of the last replies now include the time to send them.

**Cost.** A client that needs longer to read them reconnects and repeats those requests.

**Test:** `test_slow_client_delays_a_gateway_shutdown.py`, which checks the release and measures no time.
