# A disk that turned slow set the pace of a rebuild

**Found by** `SlowRebuildTest.FaultDuringTheRebuildDoesNotSetItsPace/Disk`: 78 s against a limit of 60. All but 6 ranges were rebuilt after 38 s.

**Cause.** A task lists its range once, and leaves out the members that are suspect or late at that moment. These tasks had started while 6 machines were silent for under a second. The one that was traced had listed
8 sources and its target. When one source turned slow 2 s later, its reads were hedged, but no other source was listed. The slow disk served the 6 fragments one after another.

**Failed attempt.** Marking the disk as slow sooner did not help.

**Fix.** A task ends once it has fewer than 8 unimpaired listed sources, if it had 8 at its start and the range has 8 now. The controller then starts another, which lists again.
A task that needs an impaired disk from its start, or that has no alternative, continues. The rebuild takes 36 s.

**Cost.** The reads in flight of such a task are repeated.

**Tests.** That test, and `RepairWithoutSpareSourcesTest`: 58 s without the fix, and under 2 s with it.
