# The end of a mass silence moved data

**Found by** `ChurnTest.PartitionOfOneThirdBeyondGracePeriodMovesNothing` with another seed. It failed for 1 of 7.

**Symptom.** A partition of 6 of 18 machines healed. Repair then recorded 471 moves and wrote 49 MB, although all machines were back within 1.5 s.

**Cause.** Two machines returned first, which left 4 silent and so ended the mass silence. The grace periods started again, but the rule for ranges that have lost 3 fragments has none:
it needs only that a disk has been silent for 5 s, which those had been for minutes. At scale, the last tenth of the machines after any partition or power loss would be rebuilt in those ranges.

**Fix.** Silence is no evidence until 5 s after the end of a mass silence. Counting the disks as briefly silent instead was rejected, because silent holders of the control state would then not be replaced during a mass silence.

**Cost.** If the remaining machines are really dead, their urgent ranges start 5 s later. Machines that return more than 5 s after the others still cause such moves.

**Test.** `ChurnTest.MachinesThatReturnFromAMassSilenceInTwoGroupsMoveNothing` recorded 385 moves without the fix.
