# The release check of 0.3.0

This check is **model-written**: a language model that wrote none of the product listed the promises, extended the checks and ran them. No person has reviewed it.
All runs were on one VM of 32 cores, which other work kept at a load average of 50 to 130.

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
