# A status that agrees with clients

## The problem

Health described the placement map and the journals, and nothing else. These results are from local clusters on a busy 32-core
machine, one run each, with the same script for both versions.

| Steps | 0.1.0 | Now |
|---|---|---|
| Stop one of two gateways under a client | `ok`, no problem | `degraded`, names the gateway |
| 40 cycles of snapshot, clone, write and delete, without a fault | `degraded` in 35 of 654 samples | 0 of 593 |
| Two leader changes | `read_only` in 15 of 310 samples, and 0 live bytes in 11 | Neither, in 426 |
| Overwrite 4 MiB of a full 16 MiB volume | 20 MiB live | 16 MiB |
| One open page at 2,400 disks; the idle leader takes 5 to 6% of a core | 59% | 10% |

## What changes health

Scripts wait for `ok`, and `machine check-stop` requires it. So a dead process that harms nothing must not hold it back.

| Fault | Options | Choice |
|---|---|---|
| A silent gateway | Always `degraded`: among 2,000 hypervisors one is always down. Only with attached volumes: a clean stop releases them and a takeover deletes the journal, which was the defect. | Always listed. `degraded` while a recorded client of it has a volume without any connection. That needs `strew gateway remove`. |
| A dead controller or etcd member | Followers could write a key periodically, which loads etcd and says nothing about its members. | The leader probes both. `degraded` when one more failure would stop the control plane. |
| Failing or hanging requests | Infer them from disks and lanes, as before: each new cause is then missed. | The gateway's meter reports each volume's oldest request and recent failures, whatever the cause. |
| A gateway that is cut off | Shorten the 4 s gateway timeout, which also starts takeovers. | A report confirms redundancy for 1 s, and `check-stop` waits for a new one. |

Both false alarms were defaults that read as facts: no range was writable before the first pass over the map, and every volume
had unchecked chunks while it loaded. A third appeared in a test with disks at 256 KiB/s: a gateway counts slow lane members as
unhealthy, so health was `read_only`. That now takes 3 s without a writable report or a successful client write.

The first test of a gateway without descriptors still failed after the fix. The NBD server had a branch for a failed `accept`, but
the listener retried the error itself, so the branch never ran.

## Progress

Written bytes over written plus remaining bytes falls whenever a range is measured again, and has no meaning for repairs in place.
A running maximum of it would stand still after each rise of the work. The fraction now advances by the ratio by which the remaining work drops. It is stored before a
reply shows it.

The first guess for the long estimates was that tasks reported only every 2 s. The samples showed a larger cause: with disks as
the limit, all chunks of a small rebuild are in flight together, and the reads come first. Two thirds into the rebuild, 7% was
written. A node now also reports the reads of unwritten fragments, and the leader sets the report interval from the number of
tasks.

The table gives the range of the error in the estimated total duration, over all samples after 10%. There are 16 machines with 2 disks and
1 GiB of data. Each cell is one rebuild.

| Rate over | Disks at 0.5 MiB/s, 17 to 22 s | Links at 1 MiB/s, 12 to 14 s | Disks at 2 and links at 4 MiB/s, 5 to 6 s |
|---|---|---|---|
| 0.1.0: writes, the whole time | -3 to +525% | -8 to +74% | -3 to +413% |
| Reads and writes, the last 50 to 75% of the time | -13 to 0% | -17 to +25% | -10 to +69% |
| The last 33 to 56% | -18 to +4% | -23 to 0% | -15 to +21% |
| The same, from one report to another (chosen) | -12 to 0% | -9 to +13% | -24 to +41% |

The third row was 37% short in the unit test, whose nodes report in step: its window began at the start of a burst and counted
the whole burst. The 6 s rebuild still misses 25% near its first tenth, which ends after one second and includes the start-up. Relative to the
remaining time the error is larger, because the last tasks run on few disks: at 90% the estimate can be a third to a quarter of the truth.

Eight more rebuilds were recorded at 25 samples per second, on a busy machine, and other estimators were replayed on those traces.

| Rate over | 5.7 s | 7.2 s | 7.4 s | 9.1 s | Four of 16 to 20 s |
|---|---|---|---|---|---|
| The chosen window, as reported | -10 to +64% | -18 to +28% | -12 to +23% | -49 to -1% | -21 to +23% |
| The last half of the work | -10 to +24% | -18 to +19% | -27 to +31% | -51 to -12% | -42 to +17% |
| Its last third | -11 to +8% | -18 to +21% | -27 to +9% | -52 to -15% | -53 to +1% |
| A least-squares slope over its last half | -10 to +27% | -18 to +20% | -26 to +31% | -51 to -12% | -42 to +19% |
| The chosen window, shortened in the first 2 s | -10 to +49% | -18 to +21% | -15 to +41% | -51 to -12% | -28 to +26% |

Each gain on the short rebuilds costs more on the long ones, which are the realistic ones, so the estimator stays. The overestimates all fall in the first 2 s, while the rate is still
rising. In the 9.1 s rebuild the last 8% took half of the time, which no earlier rate predicts. Giving no estimate in the first 2 s would bring 7 of 8
within 25%, but only by omission.

Progress once fell from 1.0 to 0.99 after a total power loss. That run's logs were not kept, but two paths lead there. A held range counted as finished, although a new
leader plans it again. And a fraction of 0 was not stored, so a new leader showed 1.0 until its first scan. Both now count as remaining work.

## Live bytes

A block in the memtable was counted beside its old copy in the index. Looking up every memtable block for each heartbeat would block
the gateway's thread, so a block is classified once, when it enters the memtable. If its index page is not in memory it counts as an
overwrite until it is flushed. Storing usage periodically would rewrite every active volume's record. It is stored along with other changes
instead, and a new leader delays a listing for up to 1.5 s until the gateways have reported.

## The page

`--dump-dom` shows one moment, so the tests now drive Chromium over its DevTools pipe. The HTTP library offers no way to turn off
Brotli or to lower its quality, so the server removes it from the request's `Accept-Encoding`.

## The page and the alerts in the system check

Evaluating the alert rules in Python would test a copy of PromQL. `promtool test rules` needs evenly spaced samples and exact labels. So the local run
starts Prometheus itself with the shipped file, and samples its alerts and the page each second. In a full run, each of 51 error replies showed in both.
