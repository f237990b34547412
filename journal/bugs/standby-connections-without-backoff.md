# Standby connections were retried without backoff

**Found by** seed 91004901 of the simulator at df37df9: the idle cluster counted `rpc.connect_failed` in every sample of 2 s for 300 s.

**Cause.** A debugger showed that the only attempts were those of two nodes across the run's permanent partition, about 3 per 12 s in each direction. Their probes had a backoff. But the controller names each peer
for a standby connection every 6 s, and each naming started a new attempt. Together they left no gap for the sample.

**Fix.** A failed standby connection is retried after 1 s, doubling to 30 s.

**Cost.** A rebuild that starts within 30 s of a long-absent machine's return may need handshakes with it.

**Test.** `PeerConnectionTest.NodesBackOffAcrossALastingPartition` allows 32 attempts in 120 s. It counts 40 if the backoff stays at 1 s.
