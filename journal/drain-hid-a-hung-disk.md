# Draining a hung disk turned health to `ok`

**Found by** an independent test of the operator's tools.

**Symptom.** `disk drain` of a hung or very slow disk made health `ok`, and `machine check-stop` approved the stop of another machine.

**Cause.** The state `draining` replaces `suspect` unless the disk is silent, and health tested only the state.

**Fix.** Health tests the suspicion itself.

**Cost.** None known.

**Tests.** `test_drain_hides_a_hung_disk_at_health_ok.py`.
