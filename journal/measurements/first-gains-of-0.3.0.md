# The real request mix, and the first gains of 0.3.0

f58c9f2 ran with the benchmark scripts of this release, alternately with the named commit, on 32-core EPYC VMs with disks on tmpfs. Runs are listed in order. Every answer was right.

## One node, and the control plane: 91396cf

91396cf has the latency threads and the cheaper repair, and not yet the pacing. Its driver sends from 3 threads, and that of f58c9f2 from one. The node of f58c9f2 was saturated in every run, so the driver was not its limit.
The VM waited 54 s for its host in the first run of 91396cf, and under 3 s in the others.

| `bench.single_node --cores 8 --seconds 8 --baseline-seconds 2` | Figure | f58c9f2 | 91396cf |
|---|---|---|---|
| `--iops 1500` | Repair, GB/s | 0.91, 0.89, 1.00 | 0.92, 1.01, 1.00 |
| | Append p50, ms | 15.6, 16.1, 11.5 | 3.5, 3.1, 3.2 |
| | Append p99, ms | 43, 44, 33 | 13.4, 6.4, 6.2 |
| | Busiest thread | 0.99, 0.98, 0.98 | 0.49, 0.51, 0.49 |
| `--iops 3000` | Repair, GB/s | 0.55, 0.32, 0.59 | 0.93, 0.95, 0.94 |
| | Append p50, ms | 87, 205, 42 | 3.9, 3.5, 3.5 |
| | Append p99, ms | 276, 434, 110 | 19.3, 9.2, 8.5 |
| | Busiest thread | 0.99 | 0.69, 0.71, 0.70 |
| | CPU s/GB | 3.50, 3.92, 3.37 | 3.86, 4.04, 4.12 |
| `--iops 1000 --unthrottled` | Repair, GB/s | 1.92, 1.55, 2.05 | 1.84, 1.98, 1.74 |
| | CPU s/GB | 3.15, 3.54, 2.95 | 3.08, 2.99, 3.50 |

The 0.3 s/GB that profiles had attributed to the [cheaper repair](../design/repair-processor-cost.md) on a Xeon does not show here. These VMs run the AVX2 kernel, and the figure includes what repair adds to the clients' cost.

`bench.control_plane --machines 200 --phases steady-state stopped-leader power-loss --repeats 1 --seconds 5` took 23.1, 21.0 and 24.1 s for the power loss, of which 13 to 15 s passed before the first journal opened.
A change of leader took 2.9, 2.8 and 3.2 s, and the leader's busiest thread 0.52, 0.64 and 0.94 of a core. Those 5 s follow the start directly, and the spread was not examined.
The stand-ins of this commit still sleep 3 s in a takeover. f58c9f2 cannot run with them; [its collapse](../design/leader-admission.md) was measured with the leader's changes left out.

## The main job: c98ff34

c98ff34 adds pacing and the cheaper journal. The host was overloaded, so only the third pair is worth comparing.

| | f58c9f2 | c98ff34 |
|---|---|---|
| Time that the VM waited for its host, s | 44, 244, 17 | 181, 436, 57 |
| `full-rate`, projected, s | 476, 474, 379 | 353, 438, 355 |
| Its worst second's p99 of reads, ms | 11.3, 67.6, 13.3 | 12.5, 65.5, 13.8 |
| Of writes, ms | 16.1, 88.1, 18.4 | 16.9, 75.8, 18.9 |
| `quarter-rate`, projected, s | 149, 148, 147 | 166, 368, 147 |
| Its worst second's p99 of reads, ms | 10.2, 12.8, 11.5 | 20.5, 116.7, 10.5 |
| Of writes, ms | 17.9, 18.9, 21.0 | 30.2, 147.5, 19.5 |

The model had predicted that [pacing](../design/link-pacing.md) lowers the median read from 1.9 to 0.7 ms at a quarter of the rate. It was 2.9 ms, against 2.7 ms without. So either the pacer does not engage on real
processes, or the wait is for a core: the nodes take 18 cores here, at 6.7 CPU s/GB.

## One node with pacing, and the cloud load: 141b93b

| | f58c9f2 | 141b93b |
|---|---|---|
| Time that the VM waited for its host, s | 56, 37, 182 | 12, 85, 23 |
| `node`, `--iops 3000`: repair, the lower direction, GB/s | 0.20, 0.32, 0.58 | 0.95, 1.02, 0.99 |
| Append p50, ms | 313, 248, 55 | 2.3, 1.8, 1.0 |
| Append p99, ms | 1,073, 743, 149 | 34.6, 11.0, 8.0 |
| `bench.cloud_load --runs 1`: cores | 30.0, 30.3, 27.9 | 30.7, 30.2, 30.6 |
| Write p99, s | 10.5, 11.5, 8.9 | 8.9, 10.0, 6.7 |
| Write amplification | 4.0, 4.0, 4.0 | 4.2, 4.2, 4.3 |

The median append took 3.5 to 3.9 ms without pacing, on another VM, so the pacer probably engages on one node. The p99 did not improve.

The cloud load was stopped after 112 s, before its final verification. Its defaults saturate this VM, and batches then form, so it does not show the cost of a sparse request. A likely cause is that 112 journals and
collectors share about 14 GB of raw space, since the write amplification is 4. It needs a larger `--open-percent` before it can judge the target.
