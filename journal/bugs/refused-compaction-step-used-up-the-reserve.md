# A refused compaction step used up the GC reserve

**Found by** `test_interrupted_compaction_steps_use_up_the_gc_reserve.py`, which failed in 1 of 3 runs of the cluster tests.

**Symptom.** On a full cluster, a volume still stored 533 MiB 90 s after the deletion of a snapshot. Three further snapshots had been deleted between the steps of its compaction.
The event counts showed two refused steps, only 3 deleted chunks after each, and then no further step.

**Cause.** A deletion makes the leader refuse the step in progress. Its repeat found the step's allowance of index blocks used, and so committed only one snapshot.
The allowance was then reset, although the other new indexes still took space. Each refusal thus took more of the reserve, until no index could be written.

**Fix.** The repeat includes every snapshot whose index has been rewritten. It costs one copy of each root in memory. No other code commits in steps.

**Test.** The same one. With 16 copies on an otherwise idle machine, it failed in 7 of 8 runs without the fix, and in none of 8 with it, each with 6 or 7 refused steps.

**Wrong guess.** Two passes of all cluster tests on a busy machine were taken as a sign that a CI failure lay elsewhere. The bug needs the deletion to fall inside a step, and showed far more often without other load.
