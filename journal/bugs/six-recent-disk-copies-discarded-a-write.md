# Six recent disk copies made a takeover discard a write

**Found by** the journal model as a known limit, and shown on real processes by independent model-run tests. A write had 10 slices. Its gateway and those 10 nodes were killed. 6 disks returned as copies from just
before the write, and the other 4 nodes stayed down during the takeover. The block had its old data, and nothing was listed.

**Cause.** A disk's generation advances every 3 s, so a shorter rollback is not detected. The takeover believed the 6 answers that the batch was absent.

**Fix.** A node keeps the key of each disk's latest durable slice in a mapped file of its runtime directory. If the disk opens with neither that slice nor its truncation, it was rolled back, and its
lanes count as damaged, as after a damaged segment. Its answers then prove no absence, and the takeover waits for the silent members.

[disk-rollback.md](../design/disk-rollback.md) had rejected a counter elsewhere for its round trip. This one costs three stores to memory, under a lock that the append already holds. An outdated or missing file
only detects less, so it needs no sync and no boot ID.

**Cost.** Those stores; they were not measured. On a runtime directory that is no tmpfs, the first store after each writeback takes a page fault.

## What no fix can cover

If the machines reboot with the copies, the file is gone too. The takeover then sees 2 members without the batch, 6 restarted ones without it, and 4 silent ones. It sees exactly the same after a power loss in which
no such batch was sent and 4 machines stay down, and must serve then. Telling the two apart takes a third place that outlives the machine and is written before each acknowledgement, which is one more replica and moves the bound.

**Tests:** `RollbackOfOneSliceIsNoProofOfItsAbsence`, `RestartLeavesALaneCompleteWhoseLastSliceIsKeptOrTruncated` and `LastSliceOutlivesItsMapping`.
