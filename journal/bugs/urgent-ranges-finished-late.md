# Stripes that lacked 2 fragments finished after most that lacked 1

**Found by** `test_stripes_that_lose_more_during_rebuild_are_repaired_first`, in about one run of three ([churn](../measurements/churn.md)). The guess there was that a
slow executor lowers the priority of its task. That was wrong: a slow target is replaced, so with 24 machines no task has a slow executor.

**Reproduction.** Two runs on real processes passed, and had no slow machine. So the simulator ran the same case: 24 machines with links of 0.5 MiB/s, 512 chunks of 2 MiB,
three failed disks, and two links that are slow only until the controller marks them. A temporary log had each task's start, end, executor and priority.

**Cause.** No priority was ever lowered. The urgent work was uneven at its end:

- When a target is marked slow, its 15 to 25 ranges are planned again. The planner balances all bytes, whatever their urgency, so it gives them to the few emptiest machines.
  In one run, four machines ran the last 12 urgent tasks.
- All tasks fit the nodes' windows, so each had its executor from the start. A task takes 4 s, in which the 20 idle machines finish 44 less urgent ones.
- The superseded task on a healthy executor kept reading, in the urgent class, until its first write was refused.

| Share of the ranges with 1 lost fragment that remain when the last with 2 is whole; 12 seeds | Worst three | Median |
|---|---|---|
| Before | 12, 15, 24% | 55% |
| Any member may be the executor if its backlog is smaller when the task is queued | 18, 39, 46% | 64% |
| That, and every superseded task is cancelled (11 seeds) | 12, 15, 39% | 52% |
| **Cancellation, and a machine without urgent work takes over a waiting task** (11 seeds) | **48, 55, 60%** | **65%** |

In each of the last two rows, one seed never marked its machine slow, and is left out. Cancellation showed no gain by itself. It stays because a task that is taken over must stop.

A better first choice does not help, because a backlog in bytes says nothing about how far its tasks have come. Only a late decision does. A task is taken over only if it has
reported no completed read, so little work is lost. Its range gets a new version, which fences the former executor.

Not built: smaller windows for urgent tasks, which would bind late too, but a link needs many tasks to spread its reads over the disks. Holding back less urgent work
while any urgent task runs would pass the test and finish nothing sooner.

**What remains** is the time of the last task itself, during which the other machines rightly do less urgent work.
