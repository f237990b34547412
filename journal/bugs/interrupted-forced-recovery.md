# An interrupted forced recovery destroyed the only current state

**Found by** an independent test of etcd faults.

**Symptom.** With 5 holders gone, a crash in `recover --force` left etcd marked as damaged, and all other copies were too old.

**Cause.** The changed keys and the new position were two transactions, with `is_recovering` set between them.

**Fix.** The last batch commits with the position. A recovery whose source is etcd has only that batch.

**Cost.** None.

**Tests.** `control/test_interrupted_forced_recovery_destroys_the_only_current_state.py`,
`ForcedRecoveryOfAStateThatOnlyEtcdHasIsRepeatedAfterACrash`, `RecoveryIsRepeatedAfterACrashAtEachTransaction`.
