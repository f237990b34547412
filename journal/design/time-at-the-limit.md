# A volume's time at its I/O limit

With `--iops 10` and a queue of 64, fio measured 6.3 s, and `volume show` gave 2 ms. The wait for a limit precedes the latency measurement on purpose: a limit must raise
no alert and no timeout. But nothing else showed it.

| Option | Result |
|---|---|
| Add the wait to the latency | Each limited VM would enter the cluster's p99, and make health `degraded` after 3 s. Rejected. |
| Count the wait when a request is admitted | At 1 MiB/s, the request after one of 32 MiB waits for 32 s, and would be invisible for all of that time. Rejected as the only figure. |
| **Count the union of the delays as time passes** | A ratio between 0 and 1, which is right during a long wait too. The mean wait is reported beside it. |

The ratio tells that the limit binds, and the mean wait what the guest pays: 16 requests at 10 per second show 100% and 1.6 s, as Little's law predicts. Requests that
still wait in the client's socket are not counted. A volume without limits runs none of this code, and has no such series.
