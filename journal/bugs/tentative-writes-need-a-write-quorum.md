# Writes after an undecided batch were unreadable without a write quorum

[The minimum end](../design/on-demand-takeover.md#writes-after-an-undecided-batch) has since fixed this.

**Found by** an independent test of takeovers. With 9 of 12 machines and an undecided write to one volume, an acknowledged write to another gave EIO, and was not listed.

**Cause.** The controller records only a prefix of a journal as kept, and that prefix ends at the undecided batch. A decodable batch after it and above the commit
watermark is therefore tentative. Only the adoption makes it final, and that needs 10 machines.

**Rejected.** Serving such a batch at once can return a value and later an older one: the next recoverer may reach only members that lack it, and discard it.
A fix must store spares for it and record a kept prefix that passes the committed, undecodable batch.

**A failed attempt.** The recoverer stored spares and recorded a minimum end, below which no decision discards a batch. The model held, and the cluster test passed 10 of 10 runs.
A new simulation of the same case still could not read the write. The cause was not found, so the change was left out.

**Fixed in part.** While the adoption has to wait, the recoverer reports the tentative blocks with the undecided ones, so status and `strew loss list` name every
unreadable block. That costs one report for each such volume.

**Tests:** `WriteAfterAnUndecidedBatchIsListedWhileItIsUnreadable`, and `test_undecided_batch_blocks_reads_of_another_volume.py`, which is expected to fail.
