# Churn and priority on real processes

The simulator had shown what repair writes during churn, and in which order. `tests/system/test_churn.py` repeats that
on `strew local`. The figures are in [performance](performance-0.1.0.md).

No command lists a disk's fragments, and the controller's counters would judge themselves. So the test parses the
catalogs in the disk files, which also works for a failed disk and a killed machine.

The first runs had links of 0.5 MiB/s and the default `suspect_timeout`, on a host with a load near 90 and little free
memory. Three failed:

| Run | Result | Cause |
|---|---|---|
| Leader killed | 1.57 bytes written per byte lost | A [bug](../bugs/bugs.md): the old leader's tasks ran beside the new one's. 1.00 after the fix, with the same links. |
| Priority, first run | When the last chunk that lacked 3 was whole, only 7 of 245 that lacked 2 still waited. | **Not diagnosed.** The test kept no time series then, so one late chunk, a wrong order and a stalled test process cannot be told apart. It now prints the series. |
| Priority, second run | The order was right (230 of 250), but 1.17 bytes were written per byte lost. | Four machines were falsely silent for 0.03 to 1.3 s. Two of them and the failed disk made 3 lost fragments, so 180 moves skipped the grace period and 131 fragments were copied. |

The tests were then eased to 1 MiB/s and a `suspect_timeout` of 8 s, and the priority test still failed 3 of 4 runs: when
the last chunk that lacked 2 was whole, 79, 32, 18 and 33% of those that lacked 1 still waited, against a bound of 50%. With
the changes below, the tests have their first conditions again.

## Why an urgent stripe finished late

The guess was that its last fragment waited in a FIFO link behind less urgent reads. That was wrong: in the link model, an
urgent write on links saturated by less urgent reads took 1.0 s, against 0.5 s for its bytes alone. A temporary log of each
repair write, with its node, class and duration, showed three other causes in one run at 1 MiB/s.

| Cause | Evidence | Change |
|---|---|---|
| The priority dropped | A task of the first failure finished in the 0.5 s between the next failure and its plan. The commit left the range with one lost fragment fewer, and the rest came 51 to 79 s later. One such chunk decides the test. | Rebuilt fragments count for the priority until the range is fully redundant. |
| Urgent work was uneven | The target that runs a task, and so receives its 8 reads, was chosen by hash. Nodes had 8 to 21 urgent chunks, and finished them between 38 and 73 s after the failure. The early ones went on to less urgent work. | The target with the fewest queued and running bytes of that priority or higher runs the task. |
| A write queued behind reads | A fragment for another machine took up to 20.6 s, behind the responses of the same class that its sender had been asked for. | The sender serves requests before responses, as the receiver already did. |

On real processes the changes were measured only together. In six runs at 0.5 MiB/s, 89, 95, 91, 91, 92 and 89% of the chunks that
lacked 1 still waited, against 40% in one run before. The unit tests show the last two by themselves: the busiest machine has at
most 1.2 times the mean of urgent chunks instead of 1.64, and a write from a machine with 20 readers takes 46 ms instead of 3.6 s.

The first change is a trade-off: a range that now lacks 2 competes equally with those that lack 3. Only ranges with a task
that completed some of their fragments do so. Putting them first in their new class was not built, because the running tasks
of that class hold the slots, and share a node's reads equally.

A choice by load is not repeatable, so a new leader can pick another node while the old one still runs the task. A range with
several incomplete moves therefore gets a new version when it is resumed, and the fence refuses the old task's writes.

**It still fails now and then.** In a later run on a busy host, the chunks that lacked 3 finished first, but only 8 of 253 that lacked 1 still waited when the last one that lacked 2 was whole. The run before it passed.
Two healthy machines were marked slow 35 s before the end, and a slow executor lowers the priority of a task with fewer than 3 lost fragments. That seemed the likely cause, and [was not](../bugs/urgent-ranges-finished-late.md).

## Why machines were falsely silent

A link piece that is overdue gives back its share of the window, so that a stalled peer does not stall the others. The timeout
starts at 25 ms, and one piece takes 125 ms on two links of 0.5 MiB/s. So at the start of a repair every piece was overdue,
and every peer got a grant at once, possibly of a size that was learned on a faster link. Heartbeats waited behind all of them.

Work on an idle link begins with a probe. An overdue probe now resets the window, doubles the timeout and is repeated, so that
one piece is granted at a time until the timeout fits. The slowest heartbeat in the link model, with 21 machines:

| Link | Before | After | Link use before, after |
|---|---|---|---|
| 0.5 MiB/s | 1.54 s | 0.55 s | 84%, 84% |
| 0.5 MiB/s, after writes on a fast link | 1.66 s | 0.47 s | 86%, 83% |
| 1 MiB/s | 0.53 s | 0.26 s | 82%, 85% |

Not built: a longer timeout for probes, which would stall a fast link whenever a probe meets a paused peer, and a limit on
overdue bytes, which the peers of a lost rack would exhaust. A link that becomes slow between two probes is not covered.

## Brief silence

Whatever its cause, a silence of 30 ms must not move data. A disk now counts toward the 3 lost fragments that override the grace
period after it has been marked silent for 5 s, which is 7 s after its machine's last answer. Health and priorities still count
it at once. The price is that a range with 3 unavailable fragments waits 5 s longer for the moves of its silent disks. Failed disks
do not wait. In the simulation, a failed disk and two machines cut off for 4 s write 1.00 bytes per byte lost instead of 1.68.

Reverting a recorded move when its source returns was not built. Writers already use the target, so the way back is a second
move, with its own fence and copies.

## Cost on fast links

`bench.rebuild --profile latency --failures 2 --lost-mib 2048` with Clay on an idle 32-core VM, three alternating runs each. The
second failure of a run is of a disk without a journal lane. During the run marked *, the CPUs waited 85 s for the hypervisor.

| | Projected, s | Write p99, ms |
|---|---|---|
| Before | 203\*, 127\*; 131, 133; 137, 134 | 56.3\*, 12.0\*; 10.8, 9.5; 11.0, 9.0 |
| After all changes above | 140, 123; 132, 141; 121, 133 | 10.5, 10.5; 10.5, 9.7; 10.8, 9.7 |

## Review of task replacement

`cancel_replaced_jobs` had two faults, both fixed: a replaced task also counted as expired, and a request with an invalid range
cancelled the running task before it was refused. Two limits remain, and neither writes a fragment twice. While a deposed leader
still polls, the two leaders' tasks of a range restart each other. A superseded task whose successor runs on another node
keeps reading until its first refused write, or for 15 s.

## The effect on rebuild time

bd6ce46 and d86af86 alternated on `latency` at 4 GB, with three runs of two failures each. Besides these fixes, d86af86 has the new planner
and changes to GC and the gateway, so the gain is not theirs alone.

| Projected s | bd6ce46 | d86af86 |
|---|---|---|
| Clay | 124 to 189, mean 150; one run was disturbed by the hypervisor | 118 to 149, mean 129 |
| Reed-Solomon | 322 to 366, mean 351 | 319 to 340, mean 331 |
| Write p99 with Reed-Solomon, ms | 7.4 to 11.0 | 9.0 to 11.5 |
