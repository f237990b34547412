# Simulated corruption destroyed a whole batch

**Found by** `strew_simulate --exceed-fault-bound --seed 63`, on a development build. A volume stayed "being taken over", so a block that no fault had touched was unreadable.

**Cause.** The injected fault was larger than the run assumed. It corrupts at most 9 slices of a batch, so that one remains and tells the batch's addresses. In a debugger, that build
showed that a compaction had packed the slices of batches 101 to 103 next to each other on every disk, so that 102 shared one 512-byte unit, and its checksum, with each neighbor. Batch 101
remained on 3 disks and 103 on 7 others, so 102 remained on none.

The takeover was right: without any slice of an acknowledged batch, [no volume of the journal is served](../../docs/data-loss.md#possible-losses) until `strew loss revert`,
and the controller had recorded that possible loss.

**No change.** The run stays as strict, so it can raise this false alarm again. Seeds 31 to 230 pass on 6c112ca. The sign is "no disk can decide a batch" in the output of `--log`.

**Test** of that state: `JournalThatLacksAllSlicesOfABatchIsServedOnlyAfterAnOperatorRevertsIt`.
