# Draining a hung disk turned health to `ok`

**Found by** an independent test of the operator's tools.

**Symptom.** `disk drain` of a hung or very slow disk made health `ok`, and `machine check-stop` approved the stop of another machine.

**Cause.** The state `draining` replaces `suspect` unless the disk is silent, and health tested only the state.

**Fix.** Health tests the suspicion itself.

With requests of 3 s, health was still `ok` for about 2 s: a node called a disk slow while a request hung, or after 3 slow ones in a row, but not in between. A hung request now counts as all 3.

**Cost.** After a hang, the disk is `suspect` until its next fast operation. An idle disk is read every 0.4 s.

**A third cause.** The suspicion still ended for 0.2 to 0.7 s, about 6.5 s after the drain began, in 3 of 4 runs. Fast syncs were the wrong guess: with them ignored, 4 of 6 runs failed.
The logs showed that the heartbeats of all nodes were late when the copies started under the test's throttle. The leader probes a node after 1 s without one. A probe's reply omits only hung disks,
and the leader took each listed disk for not slow. Now a probe does not override a recent heartbeat. Without a recent one, health is `degraded` anyway.

**Tests.** `test_drain_hides_a_hung_disk_at_health_ok.py`, `SchedulerTest.HungDiskStaysSlowUntilAnOperationIsFast`, `FailureDetectorTest.ProbeBetweenLateHeartbeats*`.
