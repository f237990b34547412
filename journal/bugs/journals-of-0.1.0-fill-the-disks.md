# No volume is adopted if the journals of 0.1.0 have filled the disks

**Found by** [a simulation](../design/space-reclamation.md), and reproduced on real processes. **It is open.**

**Symptom.** 48 gateways of 0.1.0 filled 10 of 12 disks of 64 MiB to the last sector, and all processes were killed. After the upgrade the cluster was `read_only` for the 150 s observed,
and no disk had space for the control state. Every block could be read. With 32 gateways the disks were 90% full at the kill, and health was `ok` within 20 s.

**Cause.** A journal is freed only after its live blocks are stored again, which needs space. Later releases keep a reserve for that.

**No fix was built.** Without a free sector, only dropping slices would make space, which gives up the redundancy of acknowledged writes. Enlarging the devices ends the state.

**Test.** `test_journals_of_release_0_1_0_fill_the_disks.py`, expected to fail. It needs a binary of 0.1.0, and also checks the remedy.
