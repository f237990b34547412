# `verify` reported damage during a drain

**Found by** independent model-run tests. While a slow disk was drained, `verify` failed with 5 to 8 damaged chunks that had 12 valid fragments, and asked for their repair.

**Cause.** A move is recorded before it is copied, so the layout names an empty target. The verifier read only the layout. Its two rechecks hid that for moves of under 2 s.

**Fix.** If the layout's disk answers that it lacks a fragment, the verifier reads its former homes, as clients do. The check of 12 machines uses the disks that had the fragments.
A corrupt fragment on the target is still damage, since the move would keep it.

**Tests:** `VerifierTest.FragmentsOfAnUnfinishedMoveAreReadFromTheirFormerHome`, `VerifierTest.FormerHomeCountsForTheMachineCheck`.
