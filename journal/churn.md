# Churn and priority on real processes

The simulator had shown what repair writes during churn, and in which order. `tests/cluster/test_churn.py` repeats that
on `strew local`. Current figures are in [performance](../docs/performance.md).

No command lists a disk's fragments, and the controller's counters would judge themselves. So the test parses the
catalogs in the disk files, which also works for a failed disk and a killed machine.

The first runs had links of 0.5 MiB/s and the default `suspect_timeout`, on a host with a load near 90 and little free
memory. Three failed:

| Run | Result | Cause |
|---|---|---|
| Leader killed | 1.57 bytes written per byte lost | A [bug](bugs.md): the old leader's tasks ran beside the new one's. 1.00 after the fix, with the same links. |
| Priority, first run | When the last chunk that lacked 3 was whole, only 7 of 245 that lacked 2 still waited. | **Not diagnosed.** The test kept no time series then, so one late chunk, a wrong order and a stalled test process cannot be told apart. It now prints the series. |
| Priority, second run | The order was right (230 of 250), but 1.17 bytes were written per byte lost. | Four machines were falsely silent for 0.03 to 1.3 s. Two of them and the failed disk made 3 lost fragments, so 180 moves skipped the grace period and 131 fragments were copied. |

The false silence came 2 s after the first repair reads. The likely cause is the throttle: one 64 KiB segment from each of
23 peers occupies such a link for 2.9 s. The throttled tests now use 1 MiB/s and a `suspect_timeout` of 8 s, with the same
bounds. The rule itself is unchanged: with one disk failed, two machines that are silent for 30 ms start moves that their
return does not cancel.

## Open: the last fragment of an urgent stripe can be late

Four priority runs with those settings. Each figure is the share of the next less urgent chunks that was still incomplete.

| Run | None lacks 3 | All that lacked 3 are whole | None lacks 2 | All that lacked 2 are whole | Time between the last two |
|---|---|---|---|---|---|
| 1 | 97% | 97% | 81% | 79% | 0.8 s |
| 2 | 95% | 80% | 82% | 32% | 11.4 s |
| 3 | 98% | 97% | 83% | 18% | 15.5 s |
| 4 | 94% | 94% | 70% | 33% | 8.5 s |

By what a chunk lacks at the moment, the order holds in every run. The test has the simulator's stricter bound, 50% when
the last chunk is whole, and runs 2 to 4 fail it. In runs 2 and 3, one chunk that had got its first fragment makes most of
the delay. The untested guess is that its second fragment, which goes to another machine, waits in that machine's FIFO
link behind up to 24 MiB of less urgent reads. The bound has not been changed.
