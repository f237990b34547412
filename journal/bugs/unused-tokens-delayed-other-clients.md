# Unused tokens delayed other clients

**Found by** independent model-run tests. After a forwarder's client had closed with writes in flight, a reload of the owner stalled all of its volumes for over 2 s. A slow NVMe host's discards delayed every write of the volume by up to 8 s.

**Cause.** No message returned a token. A discard's token covers all addresses, so any later write revoked it, and each revocation doubled the wait.

**Fix.** Every exit returns the position. A write passes a discard that has stalled, and is recorded. The discard fails only if its range overlaps such a write. After one slow discard, no write waits for the queue's next one.
In the reproductions, the reload's longest read took 0.15 s, and the longest write beside the discards 0.5 s.

**Cost.** Up to 24 MiB of records per volume while a discard stalls. A slow host whose discard really conflicts gets a lease of up to 8 s for 20 s, and all writes of the volume wait for that.

**Test.** `WriteOrderTest.CancelledForwardedWriteReturnsItsPosition` and `SlowClientTest`.
