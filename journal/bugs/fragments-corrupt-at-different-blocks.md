# Fragments that were corrupt at different blocks gave EIO, and a drain lost their valid blocks

**Found by** reading the code, and confirmed in the simulator. It takes 5 damaged fragments of one chunk, which is beyond the fault bound.

**Symptom.** Five fragments each had one corrupt block, at five offsets. A read of the whole chunk returned EIO, although each block was decodable. The chunk was not rewritten, so health stayed `degraded`.
A drain of one of the five disks deleted its fragment with all of its valid blocks.

**Causes.** A read discards a source if any of the requested blocks is corrupt, and the rewrite reads whole extents too. Repair treats a corrupt fragment as absent, and committed the move of an undecodable chunk without it.

**Fix.** A read that fails by corruption is repeated in halves. The move of a corrupt fragment of an undecodable chunk is not committed while the chunk exists, unless the source disk is removed.

**A failed attempt.** With the bisection inside `ChunkReader`, the audit took the chunk for decodable and never rewrote it.

**Cost.** One more coroutine frame per read, and up to 8 more attempts for a read of lost blocks. A drain waits for the rewrite of such a chunk, and so for `loss accept` if blocks of it are lost.

**Second fix.** An independent test of this fix corrupted one block in each of 3 fragments and stopped 2 other machines. A read of 512 KiB failed, and each of its blocks was readable alone.
It failed with `kUnavailable`, which was not bisected. A failed read with at least 2 corrupt and at most 3 unavailable fragments now is.
If those disks hang, each failing attempt can wait for their timeout.

**Tests.** `ScatteredCorruptionTest`, `test_scattered_corruption_fails_reads_with_a_machine_down.py`.
