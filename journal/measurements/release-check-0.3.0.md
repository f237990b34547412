# The release check of 0.3.0

This check is **model-written**: a language model that wrote none of the product listed the promises, extended the checks and ran them. No person has reviewed it.
All runs were on one VM of 32 cores, which other work kept at a load average of 50 to 240.

## What the checks lacked

[Both checks](../../docs/independent-check.md) were older than this release's features. They covered encryption at rest and the new journal formats only because those are always on.

| Promise | Before | Now |
|---|---|---|
| A group of snapshots has one instant, and changes as a whole | Only its authors' tests | `take_group_snapshots`. The rule for the order of writes spans the volumes of a group. |
| The trash keeps, repairs and restores a volume; old URIs open nothing | Both checks deleted with `--permanent`, or never restored. | `restore_deleted_volume` |
| A reload fails no request | Only its authors' tests | `reload_gateways` |
| A rolling upgrade and its rollback fail no request | The same | `upgrade_cluster` |
| A key rotation fails no request, and ends the old key | The same | `rotate_cluster_key` |
| NVMe/TCP is linearizable with NBD, and has no late writes | The same, without NBD clients on that volume | `interrupt_nvme_paths`, `delay_nvme_writes` |
| Flatten under load; `recover` disconnects no client | Older promises that neither check had on one machine | `flatten_clone`, `erase_etcd` |

Still outside both checks: tenants, tokens, gateway keys, TLS for NBD, `snapshot send`, Cinder, racks, the 0.5 s of a group's hold and the 1 s of a reload.
The NVMe/TCP host is the tests' own, `raw_nvme.py`, and not Linux. The next release of the upgrade differs only in its version.

To see whether the new rules can fail, the harness was made to break three promises:

| Change | Result |
|---|---|
| One concurrent `snapshot create` for each volume, instead of the group's command | 165 violations in 3 groups |
| SIGTERM and a start, instead of SIGHUP | 4 closed requests, and a closed idle connection |
| The delayed NVMe write is sent whole after the later one | 3 blocks that are not linearizable |

## Two failures of the acceptance check

Seeds 28201 and 28202 [had failed](../bugs/review-of-reload-groups-and-tenants.md). The record of 28202 was still there.

**Coverage.** The checker judges a rebuild from a sample with idle repair and a second one that starts 2 s after it, and no other fault may come within 1 s of that.
The schedule allowed a fixed 5 s. A sample is four commands, which took 1 to 3 s on 2 cores. In 28202 the second sample ended at 76.8 s, and the next disk was added at 77.3 s.
So the test was wrong. The schedule now waits for those samples, and for at least the 5 s. In two runs on 2 cores, all 8 rebuilds were then judged.

**A p99 of 1.1 s.** The suspects were the host and a change of the pacer. In the record, the replies of all volumes and both gateways arrive in bursts of under 10 ms, about 0.5 s apart,
and hardly any request starts in between. The command that injected the fault took 1.4 s. Both point at the recorder. With `sched_autogroup_enabled`, each of the cluster's 24 processes has
its own session, and so as much weight as the recorder, the driver, Chromium and Prometheus together. An unthrottled rebuild makes 16 of them runnable at once.

The recorder now logs the delays of its event loop. Four rebuilds each, at b0c0ed43, with the cluster on the same 2 cores:

| The recorder runs | Client p99 | Sum of the recorder's delays over 0.1 s |
|---|---|---|
| On the cluster's cores | 0.46, 0.52, 0.66, 0.79 s | 0.83, 0.91, 0.57, 1.06 s |
| On other cores, in its own session | 0.16, 0.19, 0.21, 0.25 s | None |

The 1.1 s itself did not repeat. The limit is unchanged, and a delay of the recorder excuses nothing.

## The first round, at b0c0ed43

The long runs began two hours before the release, so that their findings could still be fixed.

| Run | Result |
|---|---|
| `make model`, 2 jobs | 145 passed in 19 minutes. |
| `make test-long` without the soak and the random faults, 4 jobs | **1 failed**, 92 passed, 3 failed as expected, and 1 expected failure that depends on timing passed. 1 was skipped for lack of a 0.1.0 binary. 29 minutes; the longest tests took 532, 427, 417, 227 and 221 s. |
| Random faults, seeds 5200 to 5205, 12 cycles each | 6 passed, in about 500 s each. |
| Independent check: the 9 new scenarios, seeds 4001 and 4002 | 392,000 requests, no violation |
| Independent check: seed 4003, all 31 scenarios, 45 in all | 1,461,000 requests, no violation |
| The short runs of both checks, 5 times | Passed |
| The soak, 45 minutes on 2 cores | **Failed** on a controller's memory. 43 cycles and 2.7 million requests, without a wrong read. [Its journal](soak.md#two-caches-in-030) has the causes. |

### Fragments of a deleted volume stayed for 10 minutes

Seed 2 of `test_volume_model.py` still found fragments 400 s after the deletion of all volumes. The test does not say which, so the cause is inferred.

The first guess was a gateway's flush that ends after the nodes have swept. 24 deletions of freshly written volumes left nothing.
The leader's log then showed three volumes that were erased within a second of a rebuild. Each node pulls deletions every 5 s and applied each once. So repair can copy fragments from
nodes that have not pulled yet to one that has, which has no tombstone for a chunk that it never held.

That state was built by restarting one node 2.5 s before the others, deleting a volume just before its pull, and then failing one of its disks:

| Build | Fragments left on that node | Gone after |
|---|---|---|
| b0c0ed43 | 15 | 592 s, with the first rotation through all volumes |
| Each deletion is applied again a minute later | 17 | 68 s |

The test's limit is unchanged. This may also be the 12 MB that [an earlier review](../bugs/review-of-reload-groups-and-tenants.md) saw once.

## The second round

It ran on 2e642147 with the two changes of the bulk threads' priority and bursts. Against the release, that build still had the cap on GC's pace, and lacked the request class for the map's pages.

| Run | Result |
|---|---|
| `make test-long` without the soak and the random faults, 6 jobs, with a 0.1.0 binary | 95 passed, 7 failed as expected, and 1 expected failure that depends on timing passed. 26 minutes; the longest tests took 632, 430, 283, 264 and 234 s. |
| Random faults, seeds 5300 to 5305, 20 cycles each | 6 passed in 17 minutes. |
| Acceptance, seed 4020, 750 s, on 6 cores | Passed with full coverage: 371,000 reads and writes, 380 snapshots, 213 faults. The busiest disk wrote 1.27 and 1.34 shares, and the p99 in the rebuilds was 0.19 to 0.43 s. |
| Independent, seed 4011: Clay, 12 machines | 1,140,000 requests in 32 scenarios, no violation |
| Independent, seed 4010: Reed-Solomon, 13 machines | **Failed:** 4 of 1,162,000 requests, in 31 scenarios, ended by one closed connection. No data was wrong or lost. |

### A trim closed a connection on a full cluster

In `fill_cluster`, a forwarded write of 5.6 MiB had waited for 30.15 s, although the timeout is 20 s. Its connection closed 10 ms after an overlapping zero write had succeeded through the owner.

A forwarded write waits behind earlier overlapping ones, and each other forwarded request that succeeds meanwhile postpones its deadline. At an age of 30 s, a trim
cancels it (`OwnedVolume::cancel_writes_without_space`), which ends its session. The manual allows that only for a volume that waits without limit. The code is the same in 0.2.0.

| Attempt to build that state, with a timeout of 5 s and forwarded trims elsewhere | Result |
|---|---|
| 3 overlapping writes | All had ended before the trim. |
| 12 | The same, but the last ENOSPC came after 33 s. |
| 32 | The connection closed in 5 of 5 runs. |

It was found minutes before the release's last change, so it stays a [known issue](../../docs/known-issues.md), with `test_trim_closes_the_connection_of_a_forwarded_write.py`.
The check is unchanged, so `fill_cluster` can fail again. A fix would answer the cancelled write with ENOSPC, or postpone no deadline on a full cluster.

## The final code

These runs used fad23a57, whose `src/` is that of the release. The full test suite passed on it, and the three released cluster images open whole.
Only 8 cores were free: 5 for four independent runs, which shared all scenarios among them, and 3 for the acceptance check. That is less than the 4 cores each that the manual asks for.

| Run | Result |
|---|---|
| Independent, seed 4030 | **Failed** in 430,000 requests: 7 writes of 3.4 to 6 MiB took 10 to 19 s, and 3 NVMe writes got a path error or lost their path, all while 2 machines were paused. No data was wrong or lost. |
| Independent, seed 4031 | 305,000 requests, no violation |
| Independent, seed 4032 | **Failed** in 239,000 requests: two ENOSPC, after 2.3 s and 3.9 s. No data was wrong or lost. |
| Independent, seed 4033 | **Failed** twice in 79,000 requests: one ENOSPC, and one write of 10.1 s against a limit of 10 s. No data was wrong or lost. |
| Acceptance, seed 4040, with 120 s of random faults | **Failed** on a p99 of 1.03 s in one rebuild, in which the recorder was delayed for 1.1 s. All other rules and the coverage passed, for 183,000 reads and writes and 136 snapshots. |
| The soak, one hour | **Failed** on [two series of memory](soak.md#the-full-hour-of-030). |
| New simulator seeds | 473 of 474 passed, and 119 of 119 beyond the fault bound. **Seed 700258 [failed](../bugs/status-omitted-a-batch-without-replies.md).** 181 more had passed at 23ec33c0. The plan was 10,000, but a seed took 9 to 25 CPU seconds. |

The ENOSPC of seed 4033 came after 5.6 s, just after its volume had moved, with all machines up. All three have the log line "other connections have repeatedly overtaken the write". By the code, each retry of a TCP write may need a
probe, which sends the next reply's first bytes early. A reply's magic number has only 4, and the gateway then fails the write to get new ones. 0.2.0 has the same code. The state was not built again, and it has no test.

The slow write of seed 4033, of 5.6 MiB, came about 35 s after two machines had been erased. Neither it nor the failures of seed 4030 were traced. The overloaded cores are one suspect. All 8 slow writes were large,
so the lower priority of a gateway's bulk threads is another, although the second round had it and saw none. **The final code has no passing run of all scenarios.**
To see whether the overload matters, `tests.system.independent.driver --seed 4030 --duration 300` then ran alone on 32 cores, and found no violation in 361,000 requests. Its options differ from those of the failed run, so it does not clear that failure.

`make model`, `make demo`, the README's commands, the package and the comparison below ran only at b0c0ed43; the models have not changed since. The demo and the commands ran in a fresh clone, but on a machine that had the packages.
The package was unpacked, not installed, and ran `strew-benchmark --profile small` after that clone had been deleted.

## The manual of 0.2.0

A script ran 132 steps with f58c9f2 and with the new binary, on clusters with the defaults of that manual's settings written out. The steps were the manual's commands, its API routes, its three backup blocks and its restart loop.
It compared the exit or HTTP status, the names and types of all JSON fields, and the names and labels of the metrics. Nothing was missing.
Two steps differed by the cluster's state: only the old one still needed a failed disk for a journal, and so refused its removal and listed a problem. The script was not kept.

| Not run | Why |
|---|---|
| The blocks for systemd, dm-crypt and `etcdctl` | They need a real installation. |
| The QEMU command lines and libvirt's XML | The cluster tests run today's forms. |
| The benchmarks' command lines | Only their options and `make` targets were looked up. All exist, except `--false-status-seeds` of the simulator. |
