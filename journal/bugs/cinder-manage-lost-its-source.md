# Cinder's `manage` could delete or take away a volume

**Found by** independent model-run tests. The third symptom was found by reading Cinder.

**Symptom.** A `manage` that failed in a gateway outage had renamed its source, and the deletion of the failed record moved that to the trash. Two concurrent calls for one source
both succeeded, and one record had no volume. A migrated volume that Cinder still used could be managed again.

**Cause.** A rename commits before its owner confirms it. The driver renamed by `export_name`, which survives a rename. It looked for a record by its ID, but a migrated volume has the name of `_name_id`.

**Fix.** The record names its source in `provider_location` from before the rename until the success. The deletion of such a record renames the volume back, and a repeated `manage` finds the volume through it.
The rename has the precondition `expected_name`, which the controller checks in the commit. The lookup includes `_name_id`.

**Options that failed.** Renaming by name is no precondition, because two requests can both be bound to the volume before either commits. An undo in `manage` alone fails in the same outage.
The status `error_managing_deleting` is lost after a failed deletion or a reset.

**Cost.** One more write to Cinder's database for each `manage`.

**Tests.** `test_cinder_races.py`.
