# Accepting a loss destroyed blocks whose disk was only silent

**Found by** an independent review of the paths that free a chunk, and reproduced with a stopped node. Blocks that were readable and not in
`loss list` returned EIO for good after `loss accept`, or after a later `snapshot delete`.

**Cause.** A read called a chunk lost when 5 of its fragments were, even if the fragment with the requested blocks was not among them and had only not
answered. The acceptance covered the whole chunk, so the rewrite marked whatever it could not read.

**Fix.**

- A read reports a loss only if the requested fragment itself is absent or corrupt on all of its homes. Otherwise the data is unavailable, and the rewrite waits.
- The report records how many blocks of each chunk are unreadable. If that number grows after the acceptance, the chunk is listed as a new loss.
- The same mistake elsewhere: a gateway without a controller took moved fragments for absent ones. Absence is now a loss only with a confirmed layout. And one corrupt
  home made a fragment corrupt although its other home was silent.

**Failed attempt.** A simulator test of the whole sequence passed on the old code, with a crashed node and with a paused one. The read ends after the target and 4 further
sources have failed, so it sees 5 lost fragments only if the target fails last. The unit test first made the same mistake with a crashed node, which fails first. It now pauses the node.

**Cost.** The rewrite of a damaged chunk waits until its silent disks return or are removed.

**Tests:** `ChunkRead.FragmentOnASilentDiskIsNotLostWithFiveOthers`, `ChunkRead.AbsenceIsNoLossUnlessAControllerConfirmsTheLayout`,
`test_loss_accept_destroys_blocks_on_a_silent_disk.py`.
