# A partial partition was put down to load

**Found by** `SlowRebuildTest.FaultDuringTheRebuildDoesNotSetItsPace/Partition`, after a change of the journal had shifted the simulator's random numbers. The rebuild took 61.9 s, because
a machine that half of its peers could not reach was marked slow only after 51 s.

**Cause.** A late or failed probe was no evidence while the machine moved much data, which it did with its other peers.

**Fix.** A reporter's second failure in succession counts whatever the load. Counting the first one too marked healthy machines in `SaturatedRebuildTest.NoMachineIsSlow`.
The rebuild now takes 38 to 40 s in four seeds. **Cost.** None measured.
