# Health was `ok` after repair had found an acknowledged chunk undecodable

**Found by** an independent test of repair.

**Symptom.** With 3 fragments corrupt and 2 on failed machines, reads returned EIO at health `ok` with 4 tolerated failures.

**Cause.** With at most 2 disks unreachable, the repair queue took a chunk below 8 fragments for garbage, because an acknowledged one has 10. That ignores
corruption and rollbacks.

**Fix.** Only the volume's owner can tell, so the chunk is passed to it also while its range is held. Health is `degraded`, with 0 tolerated failures,
until it has answered. A reply whose list of undecodable chunks is full settles nothing.

That first left health `degraded` for good if the disks returned and a cloned snapshot had the chunk, because the owner never questioned repair's verdict. A random simulation run with that symptom
led to it. The audit now drops the verdict once all 8 data fragments can be read.

**Cost.** Garbage that repair finds makes health `degraded` until the owner's audit.

**Tests.** `test_health_is_ok_after_rebuild_finds_undecodable_chunk.py`, `SpareMachineRedundancyTest.UndecodableChunkOfAHeldRange*`.
