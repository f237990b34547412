# The purge's step grew while nothing could be purged

**Found** by an independent model-run test. A full cluster's trash had only an entry that frees nothing, and one write of 1 MiB was repeated for a minute. The operator then deleted 8 volumes of 40 MiB,
and all 8 were purged within seconds, where one sufficed. 0.3.0 purged one.

**Cause.** `Trash::relieve_shortage` doubled its step every 6 s for as long as the shortage lasted, up to the cluster's capacity, also after steps that had purged nothing.

**Fix.** Such a step resets both the step and the multiple of the waiting bytes. **Test.** `TrashApiTest.PurgeStepDoesNotGrowWhileNothingCanBePurged`.
