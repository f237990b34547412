# Performance of 0.2.0

The rebuild and node figures that 0.2.0 published, on 32-core EPYC VMs.

## Cost of confirmed reads and markers

The other sections were measured before [batch format 3](../../CHANGELOG.md). These are the ranges of 3 alternating runs on a VM with 32 EPYC cores, with every answer right.

| Figure | df37df9 | dd99b33 |
|---|---|---|
| Rebuild, projected directly from one failure | 335 to 355 s | 362 to 404 s |
| Its worst second's p99, reads | 10.0 to 13.3 ms | 12.0 to 29.2 ms |
| Its worst second's p99, writes | 11.0 to 18.9 ms | 16.9 to 45.1 ms |
| Time per run that the VM's cores waited for its host | 3 to 15 s | 5 to 51 s |

| Figure | df37df9 | 4a3b9ce | 050e69d |
|---|---|---|---|
| Mean 4 KiB read at depth 1 | 0.21 to 0.26 ms | 0.35 to 0.42 ms | 0.36 to 0.44 ms |
| Mean 4 KiB write at depth 1 | 0.41 to 0.46 ms | 0.41 to 0.45 ms | 0.39 to 0.52 ms |
| 4 KiB reads per second | 293,000 to 320,000 | 191,000 to 197,000 | 153,000 to 194,000 |
| 4 KiB writes per second | 176,000 to 188,000 | 130,000 to 144,000 | 112,000 to 138,000 |
| 64 KiB writes | 1,230 to 1,350 MB/s | 1,110 to 1,290 MB/s | 930 to 1,000 MB/s |

050e69d ran on a separate, slower VM, so its column is not directly comparable with the others.

```sh
/usr/bin/python3 -m bench.rebuild --profile full-rate --failures 1 --lost-mib 3072 --small-lost-mib 0 --quiet-seconds 0 --warmup-seconds 5
/usr/bin/python3 -c 'import bench.peer_table as p
p.LIVE_FRACTION = 0.1
p.AGED_WORKLOADS["write_64k"] = p.Workload("64K", "uniform", 100, 32)
p.ROW_NAMES.append("write_64k")
p.main()' --rows write_peak read_peak write_qd1 read_qd1 write_64k --runs 1 --seconds 4 --aging-seconds 0
```

## Rebuild

A dead 8 TB disk among 200 machines projects to **424 s**, the median of three runs of commit 1e728dd. The one run of the later commit a1cea10 is
the worst, with **553 s**, on a VM whose host was overloaded. All four are within the promised 15 minutes and **miss the target of 128 s** (roofline 88 s).
Client p99 **misses its limit of 10 ms** in every run.

```
make bench BENCH_OPTIONS="--failures 4 --lost-mib 3072 --small-lost-mib 1024 --quiet-seconds 0 --warmup-seconds 5"
```

This runs 14 machines with 12 disks each at the real bandwidth, with Clay, encryption and 21,000 client IOPS. Only the failing disks' ranges are filled.
The options shorten the method: 4 failures per run instead of 10 (2 for 0.1.0), a smaller large loss, a shorter warm-up, and no 60 s without repair before a failure.
a1cea10 ran with `--small-lost-mib 768 --warmup-seconds 6`. 0.1.0 has two runs, because a third timed out during the final verification.

| | 1e728dd | 0.1.0 | Gain | a1cea10, overloaded host | Target |
|---|---|---|---|---|---|
| Projected time by the fit, s | 386, 424, 482 | 942, 909 | 2.2 | 553 | **128: missed** |
| Projected time in proportion, s | 429, 459, 479 | 1,034, 1,018 | 2.2 | 566 | |
| Measured transfer of 3 GiB, s | 2.39 to 2.81 | 5.65, 5.78 | 2.2 | 2.95, 3.55 | |
| Read p99 in the worst second, ms | 11.0, 10.2, 17.9 | 61, 59 | 5.5 | 61 | **10: missed** |
| Write p99 in the worst second, ms | 19.5, 17.9, 21.5 | 82, 84 | 4.3 | 82 | **10: missed** |
| Busiest disk / fair share | 1.28, 1.28, 1.17 | 1.17, 1.22 | 0.93 | 1.28 | 1.5 |
| Busiest sender / mean | 1.13, 1.18, 1.13 | 1.12, 1.11 | 0.99 | 1.15 | 1.2 |
| Cores used by the 14 nodes | 18 to 20 | 12 | | 16 | |
| Time that the VM's cores waited for its host, s | 22, 28, 161 | 1, 1 | | 375 | |

- a1cea10 has no run on an idle host, so a regression since 1e728dd is not ruled out.
- **The projection follows the host's processor speed.** On a VM that was about half as fast, a single failure projected to 1,030 s in proportion.
  On the overloaded host, three single failures projected to 817 to 2,823 s, and two with 0.1.0 to 5,455 and 6,990 s. So slow or contended processors **miss the 15 minutes**.
- The disk returns errors, so detection takes less than one poll. A disk that hangs adds its grace period, which these runs do not measure.
- Scaled from the worst fit, a rebuild within 15 minutes needs **123 machines** of the reference hardware.

Each of the following is a single run of an earlier commit. The journal has the commits and options.

| Options of `bench.rebuild` | VM | Projected time, s | Target, s | Client p99, reads and writes, ms |
|---|---|---|---|---|
| `--set gateway.code=reed-solomon`, 2 and 0.5 GiB lost | usual | 952 by the fit | **360, and 15 minutes: missed** | 14, 17 in the worst second: **missed** |
| The same, 1 GiB lost | half as fast | 1,839 | **360, and 15 minutes: missed** | 54, 72 in the worst second: **missed** |
| `--profile latency`, 2 GiB lost | half as fast | 215 | **120: missed** | 39, 55 in the worst second: **missed** |
| `--profile spread --failures 1` | half as fast | 139 | **128: missed** | 1,573, 205 at 1/250 of the bandwidth |

In `spread`, with 200 nodes, the busiest disk took 1.26 times its fair share (target 1.5), and the busiest sender 1.20 times the mean (target 1.2).
`latency` and `spread` scale the bandwidth down, which hides the processor's cost. The other profiles, `--fault kill` and `--tc` have no published figures for this version.

## One node

`make bench-node BENCH_OPTIONS="--seconds 10"` runs one node on 4 cores at the reference bandwidth, with encryption, for 10 s instead of 60 s.
It serves 13,500 appends and 400 reads per second over 1,600 connections. The runs predate a1cea10, and 0.1.0 was not measured.

| | Three runs | Target |
|---|---|---|
| Repair in each direction, GB/s | 0.76, 0.77, 0.84 | **1.1: missed** |
| CPU seconds per GB in each direction | 3.30, 3.25, 2.88 | |
| Cores used; by the main thread | 3.1 to 3.2; 0.8 | |
| Append p99 without repair, ms | 0.33, 0.33, 0.32 | |
| Append p99 with repair, ms | 4.0, 3.9, 4.2 | **1 beyond the devices' queues: not shown** |
| Read p99 with repair, ms | 3.6, 3.6, 3.9 | The same |
| Peak memory, MiB | 363, 368, 369 | |

The latencies include the queues of the emulated disks and link. On the VM that was half as fast, the appends alone saturated the main thread (0.92 cores).
Single runs there reached 0.32 GB/s, and 0.38 GB/s with `--unthrottled --cores 8` (**target 3: missed**). A run of 60 s, Reed-Solomon and a real file system
have no published figures.

## Client path

This section and the next are from 2613cfb, before reads were confirmed and batches marked, which cost 4 KiB reads 37% of their throughput and 4 KiB writes 24%.

`make bench-encryption BENCH_OPTIONS="--seconds 3"` runs 16 nodes, 4 gateways and the client on 14 cores, with 8 volumes and NBD on TCP.
The cluster is 10% full, so GC has little to do, and random writes are faster than in its steady state. Each cell is the median of three
measurements of 3 s, with the worst in parentheses. The figures per core include the client.

| With internal TLS, as between machines | Before 0.2.0 | 0.1.0 | Gain |
|---|---|---|---|
| 4 KiB random reads, 8 x depth 32, 1,000 IOPS | 237 (230) | 197 (188) | 1.20 |
| The same per core | 18.0 (17.5) | 14.9 (14.1) | 1.21 |
| 4 KiB random writes, 8 x depth 32, 1,000 IOPS | 136 (134) | 97 (96) | 1.40 |
| The same per core | 11.1 (10.9) | 8.7 (8.7) | 1.27 |
| 4 KiB read at depth 1, mean ms | 0.24 (0.25) | 0.26 (0.29) | 1.08 |
| 4 KiB write at depth 1, mean ms | 0.45 (0.45) | 0.48 (0.49) | 1.07 |
| 1 MiB sequential reads, GB/s | 2.64 (2.59) | 2.42 (2.25) | 1.09 |
| 1 MiB sequential writes, GB/s | 1.72 (1.53) | 1.13 (1.03) | 1.53 |

| Without TLS | Before 0.2.0 | 0.1.0 | Gain |
|---|---|---|---|
| 4 KiB random reads, 1,000 IOPS | 281 (258) | 244 (221) | 1.15 |
| 4 KiB random writes, 1,000 IOPS | 167 (160) | 155 (151) | 1.08 |
| 4 KiB read at depth 1, mean ms | 0.22 (0.23) | 0.23 (0.24) | 1.05 |
| 4 KiB write at depth 1, mean ms | 0.41 (0.42) | 0.40 (0.44) | 0.99 |
| 1 MiB sequential reads, GB/s | 3.41 (3.28) | 3.97 (3.80) | **0.86: slower** |
| 1 MiB sequential writes, GB/s | 2.25 (2.08) | 2.25 (2.17) | 1.00 |

Gains between 0.9 and 1.1 are within the variation of the runs.

## Encryption

The CPU time of gateways and nodes per request with internal TLS, over that without, from the same runs. The target of 1.2 is **missed** in every row.

| | Before 0.2.0 | 0.1.0 |
|---|---|---|
| 4 KiB random reads | 1.22 | 1.32 |
| 4 KiB random writes | 1.25 | 1.68 |
| 1 MiB sequential reads | 1.38 | 1.76 |
| 1 MiB sequential writes | 1.32 | 1.73 |
