# Draining a hung disk turned health to `ok`

**Found by** an independent test of the operator's tools.

**Symptom.** `disk drain` of a hung or very slow disk made health `ok`, and `machine check-stop` approved the stop of another machine.

**Cause.** The state `draining` replaces `suspect` unless the disk is silent, and health tested only the state.

**Fix.** Health tests the suspicion itself.

**Cost.** None known.

**What remains.** A node calls a disk slow while a request hangs, or after 3 slow ones in a row. With requests of 3 s, health was `ok` for about 2 s, probably between those two conditions.

**Tests.** `test_drain_hides_a_hung_disk_at_health_ok.py`.
