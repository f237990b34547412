# A pending command moved to another volume

**Found by** an independent test of the control plane.

**Symptom.** `rollback --force` waited for a takeover while two volumes were renamed. It then rolled back the other volume and
exited 0. A fence by export name returned 404, and a fence ended `volume flatten` with "does not exist". A hung leader ended it
with a timeout.

**Cause.** Each repetition resolved the name again, although a rename or the request's own fence had changed it. The flatten
command repeated after a 503 but not after a timeout.

**Fix.** The [binding](late-commands.md) holds the IDs of the volume and the snapshot. Flatten accepts an export name from before
a fence, and the command repeats after a timeout.

**Cost.** None beyond the binding.

**Rejected and remaining.** `machine drain --wait` had the same mistake, which an independent test of the operator's tools found
later. It now waits by disk ID.

**Tests.** In `defects/`: `test_pending_rollback_hits_another_volume_after_rename.py`,
`test_fence_by_export_name_returns_not_found.py`, `test_fence_ends_flatten_with_volume_does_not_exist.py`,
`test_hung_leader_ends_flatten_with_timeout.py` and `test_machine_drain_wait_succeeds_after_rename.py`.
