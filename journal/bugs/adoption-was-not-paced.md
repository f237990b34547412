# An adoption was not paced, and its recoverer counted as unable to write

**Found by** independent model-run tests, on disks of 125 to 512 KiB/s with all machines up. Two gateways took each other over every 25 s without end, the recoverer's own guest got ENOSPC, and resent slices kept a volume read-only for over 120 s
while the leader lost five terms.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A carry-forward appended a whole memtable at once, ahead of all later client writes. | Memtables go in pieces through a request window, as do the index records of adoptions and of the truncator. |
| A journal counted as stalled when its oldest batch was 1 s old, although others succeeded. | It is stalled after 1 s in which no batch has reached its quorum. |
| Late slices made a gateway report that it cannot write, and the leader replaced it. | It reports that it can write if a batch has reached its quorum in the last second or poll interval. |
| A node queued every copy of a resent slice. | A copy waits for the one that is queued. |
| A volume in adoption prevented all truncation, and its blocks counted against the clients' length limit. A paced adoption would have made that last longer. | It needs the journal only from its first record on. Adopted blocks raise the length at which writes wait until they are truncated, as far as space allows. |

**Not chosen.** The clients' window: a client keeps its permit while it waits for the truncation, which needs the carry-forward. A second window acts like one more gateway on the same disks.

**Result** (one run each, on a shared host). With 32 MiB at 512 KiB/s the volume takes a write after 27 s, and no other gateway is taken over. With 12 MiB at 125 KB/s it does after 40 s, with 5 resends instead of about 500 and no change of term.

**Cost.** The window starts at 256 KiB and doubles with each round trip. A gateway that has lost its quorum reports that up to 1 s later. No message or format changes.

**What remains.** The adopted volume itself takes no write until its adoption has ended. Its writes fail if that takes longer than `gateway.write_timeout`.

**Tests.** `SlowDiskTakeoverTest.AdoptionRunsAtTheBandwidthOfTheDisks` and `RecovererServesItsOwnVolumeAndIsNotReplaced`, and `LaneTest.SliceThatIsResentWhileItIsQueuedIsWrittenOnce`.

## The first fix took latency for a lack of bandwidth

**Found by** a review with real processes. With 200 ms per disk request, an adoption of 32 MiB took 60 s instead of 5, and the guest's writes failed. Beside a writing guest on disks of 2 MiB/s it took 16 s instead of 3.

**Cause.** The window stayed near its minimum at any latency over 150 ms, also if the devices or the clients caused it.

**Fix.** A carry-forward subtracts twice the lowest latency of its earlier pieces from what it reports to the window, because an append waits for the disk write in progress and then for its own. Subtracting it once gave 13 s.
It subtracts at most 750 ms, because a carry-forward that starts late measures the queue of the others too.

**Result** (on a shared host). 9 and 10 s in two runs, without errors, and 5 s beside the writing guest.

**Cost.** On slow disks, clients can wait up to 750 ms longer behind an adoption.

**What remains.** A volume that fits into one piece has no earlier measurement, and appends of over about 1 s still keep the window small.

**Test.** `SlowDiskTakeoverTest.CarryWindowGrowsDespiteHighLatency`.
