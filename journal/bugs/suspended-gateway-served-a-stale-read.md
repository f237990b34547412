# A suspended gateway served a stale read

**Found by** [an earlier review of the clock assumption](../design/suspended-clocks.md), and reproduced on processes by an independent test with a stopped clock.

**Cause.** A read from memory relied on the lease alone. The detection by peers' clocks had gaps too: it missed a suspension of the peer along with the gateway, and one
shorter than the connection's previous request.

**Fix.** Every read, block status and report of a lost block waits until 8 members of one lane have accepted a renewal that was sent after it arrived. Renewals are
numbered, so no clock is involved. One round is in flight at a time, the reads that arrive during it share the next, and it overlaps the read from disk.
Confirming only reads from memory was rejected, because it keeps those gaps. The peers' clocks are gone.

With confirmations and markers, 32 overloaded gateways made up to 5 disks suspect in `OverloadOfManyGatewaysTest`. Sending fewer renewals did not end that, but disabling the
reconstruction of late reads did. A disk counted as congested only if reads waited for its window *and* the last one was slow. Either now suffices, the latter only while a read is in flight.
My first version lacked that condition. An independent test found that an old latency spike then disabled reconstruction, so that a paused node delayed a read by 4 s:
`test_past_read_latency_disables_reconstruction.py`.

**Cost.** 24 messages for each round, and a read takes at least the round trip to the eighth fastest member. An isolated gateway stops answering reads at once, not after its lease.
[Measured](../measurements/performance-0.2.0.md#cost-of-confirmed-reads-and-markers) together with the other fixes, 4 KiB reads lose 37% of their throughput. [Measured](rolled-back-disks-discarded-a-write.md),
4 KiB reads take 60% longer at depth 1, and have a third less throughput at depth 32.

**Tests:** `AnswersNothingFromMemoryAfterItIsReplaced`, `test_suspended_gateway_serves_a_stale_read.py`, and `confirmed_reads` in the model.
