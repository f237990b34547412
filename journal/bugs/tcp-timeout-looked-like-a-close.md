# A TCP timeout looked like a close

**Found by** an independent test of clients. A TCP client stopped reading for 30 s with over 512 requests outstanding. It was unlisted, a rollback succeeded without `--force`, and it reconnected.

**Cause.** A socket recorded a timeout only when a send or receive failed. Under back-pressure neither is pending, and `poll` reports a timeout and a close alike.

**Fix.** `get_peer_state` reads `SO_ERROR` of an ended connection. Every check of a client's socket uses that function. It costs one system call after the end.

**Test.** `test_probe_takes_a_tcp_timeout_for_a_close.py`.
