# A retired cluster key still unwrapped the data key

**Found by** independent model-run tests, on 12 of 12 holders and in 3 of 3 etcd databases.

**Cause.** A rotation removed the old wrapping from the state. The earlier values stayed in the holders' logs, in their freed segments, and in etcd's files.
So one disk and the retired key gave that disk's data.

**Fix, for the disks.** The removal draws a [retirement ID](../../docs/formats/keys.md#retirement). The leader compacts each log that is older, and each disk then runs the
[eraser of plaintext](../design/plaintext-migration.md) over everything outside its fragments. The superblock records the end, and `strew key status` counts the disks that have not reached it.
The ID is random and not a count, because a forced recovery can go back to before a removal.

The eraser's map was built only at an open, from the allocator. While a disk runs, the allocator lacks the sectors that are reserved, withheld or being released, and the control log's reserve is just where
its freed segments go. So the map is now built from the gaps between the fragments.

| Option | Why not |
|---|---|
| Zeros over each control segment when it is freed | It misses what 0.3.0 has freed. Zeros before the catalog's record make the log look damaged after a crash, and afterwards the sectors may be reused. |
| Erasing only the holders | Nothing records which disks were holders earlier. |
| The superblock's bit for plaintext as the durable state | Status and `disk remove` would report client plaintext that does not exist. |
| Keeping wrappings out of the control state | The data key would no longer survive the loss of all `data-keys` files. |
| A new data key at each rotation | It needs a rewrite of all data, which the chunks of a snapshot with clones do not allow. It alone would also shut out someone who had the key before its retirement. |

**Cost.** After each rotation every disk reads its free space once and overwrites what is not zeros, in the scrub class, and compacts its lane segments once. The time on a full-size disk is not measured.
The superblock has one more field. A rotation that 0.3.0 has completed is erased with the next one.

**A wrong shortcut,** found by an independent model-run test. A joining disk stored the ID at once, as it had had no control log. But a device counts as blank if its two ends are zeros, so a former holder
rejoined with its wrapping, and `key status` did not list it. Now every disk that joins after a rotation reads its free space once. `ReusedDiskErasesARetiredWrappingWhenItJoins` replaces the test that asserted the shortcut.

**Open: etcd.** With etcd 3.4.23, `--snapshot-count 10` and `--max-wals 1`, a value was overwritten 30 times. After a physical compaction it was still in the database and in the write-ahead log.
After a defragmentation it was still in the write-ahead log, which no request erases. So a controller cannot remove it, and compacting alone would protect nothing.
An empty etcd and `strew recover` do remove it.

**Tests.** `PlaintextTest.RetiredWrappingIsErasedAmidWritesAndCrashes` and `test_retired_key_unwraps_the_data_key.py`. `open_defects/retired_cluster_key_unwraps_the_data_key_from_etcd.py` is expected to fail.
