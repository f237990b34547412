# Rolled-back disks made a takeover discard an acknowledged write

**Found by** the journal model, which then got an exemption for it, and reproduced by an independent review of the commit rule. A write had 10 slices, its gateway
died, and 3 disks returned as recent copies. The block had its old data, and nothing was reported.

**Cause.** Seven slices and five empty disks are also what a power loss in mid-write leaves. No rule with one round trip can tell the two apart: if k slices decode a
batch that is acknowledged at W, the rollbacks that it tolerates and the silent disks with which it decides add up to at most W - k, which was 2.

**Fix.** Make k = 1 for the evidence. In batch format 3, a batch with coded data is acknowledged only after a *marker*, a later batch whose `quorum_end` is above it, has 10
slices. One slice of a marker forbids the discard. A batch with at most one block of data is copied into every slice, and is its own evidence. A takeover copies a kept
marker to 5 machines. The marker is not the commit watermark: the model shows that a value which was read can then disappear.

## What remains, and why

- A coded batch with 10 slices cannot survive 3 losses. Its blocks give EIO, with a report.
- With 6 rollbacks or losses and 4 silent disks, no answering disk has a trace of the batch. Waiting instead would break reads with 4 machines down.
- Journals of formats 1 and 2 keep the old rule for their one takeover. The new rule would discard their last write when 3 nodes start late. The model keeps its exemption
  for these formats only.

## Attempts

Markers alone doubled the latency of single writes: the p99 beside a saturating neighbor rose to 11.2 ms in `OverloadTest`, above its limit of 10. Copying one block
takes no more sectors than coding it and adding a marker, and brought that to 8.4 ms.

Markers also double the time for which a write holds the journal's request window. Releasing it at the quorum restored the throughput of 64 KiB writes, but raised a
neighbor's p99 to 11.6 ms. The initial window is instead 384 KiB, not 512, which gives 6.6 to 9.2 ms in four seeds.

**Cost.** A second round trip for batches of more than 4 KiB, and 12 copies of a single block on the network. In `OverloadTest`, 256 concurrent writes of 64 KiB got 469 MiB/s
with the old window, against 780 when it was released at the quorum.

Measured with fio over NBD on 12 local machines with tmpfs, for 3 s, alternately with df37df9. The host had a load average of about 80 on 32 cores.

| Load | df37df9 | With markers and confirmed reads |
|---|---|---|
| 4 KiB writes, depth 1, mean µs | 616, 583, 646 | 582, 543, 698 |
| 64 KiB writes, depth 1, mean µs | 905, 698, 877 | 1,236, 1,075, 890 |
| 4 KiB reads, depth 1, mean µs | 281, 350, 222 | 436, 505, 449 |
| 4 KiB writes, depth 32, MiB/s | 79, 88, 67 | 49, 58, 62 |
| 64 KiB writes, depth 32, MiB/s | 233, 312, 200 | 242, 208, 206 |
| 4 KiB reads, depth 32, MiB/s | 126, 139, 173 | 84, 92, 96 |

**Tests:** `MarkerDecisionTest`, `WriteWithTenSlicesGivesAnErrorAfterThreeUndetectedRollbacks`, `test_recent_disk_copies_discard_an_acknowledged_write.py`, and the `marker_*`
configurations of the model. The simulator checks the marker at every acknowledgement.
