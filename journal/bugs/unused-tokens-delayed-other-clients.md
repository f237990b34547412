# Unused tokens delayed other clients

**Found by** independent model-run tests. After a forwarder's client had closed with writes in flight, a reload of the owner stalled all of its volumes for over 2 s. A slow NVMe host's discards delayed every write of the volume by up to 8 s.

**Cause.** No message returned a token. A discard's token covers all addresses, so any later write revoked it, and each revocation doubled the wait.

**Fix.** Every exit returns the position. A write passes a discard that has stalled, and is recorded. The discard fails only if its range overlaps such a write. After one slow discard, no write waits for the queue's next one.
In the reproductions, the reload's longest read took 0.15 s, and the longest write beside the discards 0.5 s.

An independent test of this fix found that a slow NVMe write through a forwarder kept renewing its token at a released volume, which stalled the reload for 3 s. A refused renewal now returns the token.

**Cost.** Up to 24 MiB of records per volume while a discard stalls. A slow host's discard gets path errors for as long as another client keeps writing its range. At first it got a longer lease instead, but an independent test showed that all writes of the volume then waited for 3 s again.

**Test.** `WriteOrderTest.CancelledForwardedWriteReturnsItsPosition` and `SlowClientTest`.
