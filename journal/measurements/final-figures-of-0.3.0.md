# The final figures of 0.3.0

[The manual](../../docs/performance.md) has the commands. The scripts and the load generator of 0.3.0 drove every version, through `--strew`. Only the node's driver was that of each version, and f58c9f2's has the same requests from one thread.
Each VM had 32 AMD EPYC cores and 128 GiB, and its memory had been written once. Those of A and B were of family 25, model 1, without AVX-512.

VM A ran the source of 66ce19cf, and the others fad23a57, whose `src/` is the same. Runs are in order, and latencies are of reads; writes, in ms. "Wait" is the time that the VM's cores waited for its host during one version's
whole series of benchmarks, so it does not say in which of them. The manual marks a rebuild as disturbed if its read p99 was over 8 ms before the fault, where the others have at most 2.5.

## `full-rate`

| VM | Version | Wait, s | Projected, s | Transfer, s | Worst second's p99 | p99 | Median | p99 before the fault | GB read per CPU second | Nodes' cores; idle | Busiest disk; sender |
|---|---|---|---|---|---|---|---|---|---|---|---|
| A | f58c9f2 | 11 | 335 | 1.941 | 10.8; 18.9 | 10.5; 17.9 | 2.4; 6.1 | 1.8; 5.2 | 0.21 | 21.9; 5.5 | 1.17; 1.11 |
| A | 0.3.0 | 482 | 363 | 2.104 | 6.1; 10.0 | 5.8; 9.2 | 1.8; 4.5 | 2.0; 5.1 | 0.22 | 19.0; 8.1 | 1.17; 1.10 |
| A | f58c9f2 | 5,441 | 1,304 | 7.548 | 401.4; 417.8 | 360.4; 376.8 | 39.9; 59.4 | 71.2; 87.0 | 0.16 | 7.3; 9.8 | 1.20; 1.11 |
| A | 0.3.0 | 1,816 | 620 | 3.597 | 54.3; 75.8 | 44.0; 62.5 | 8.2; 14.8 | 10.9; 16.4 | 0.23 | 10.8; 10.5 | 1.17; 1.11 |
| A | f58c9f2 | 15 | 397 | 2.297 | 12.3; 19.5 | 11.5; 16.9 | 2.4; 5.9 | 2.2; 5.4 | 0.20 | 19.6; 7.3 | 1.17; 1.11 |
| A | 0.3.0 | 70 | 435 | 2.519 | 15.1; 27.6 | 13.8; 20.5 | 3.1; 5.6 | 2.4; 5.3 | 0.20 | 17.6; 8.6 | 1.17; 1.10 |
| B | f58c9f2 | 21 | 401 | 2.323 | 12.0; 18.4 | 11.0; 16.9 | 2.7; 6.5 | 2.4; 5.5 | 0.19 | 20.0; 6.9 | 1.17; 1.10 |
| B | 0.3.0 | 15 | 394 | 2.285 | 6.8; 10.0 | 6.4; 9.5 | 2.0; 4.6 | 2.5; 5.2 | 0.21 | 18.7; 8.2 | 1.17; 1.10 |
| B | f58c9f2 | 11 | 374 | 2.165 | 10.2; 14.6 | 9.7; 14.1 | 2.2; 6.0 | 2.1; 5.4 | 0.20 | 20.3; 6.8 | 1.14; 1.12 |
| B | 0.3.0 | 26 | 388 | 2.248 | 9.0; 11.3 | 7.6; 10.5 | 1.9; 4.6 | 2.2; 5.2 | 0.22 | 18.0; 9.3 | 1.14; 1.12 |
| B | f58c9f2 | 31 | 376 | 2.178 | 13.3; 19.5 | 12.3; 18.9 | 2.5; 6.1 | 1.7; 5.2 | 0.21 | 19.9; 7.2 | 1.17; 1.10 |
| B | 0.3.0 | 169 | 706 | 4.094 | 60.4; 81.9 | 52.2; 71.7 | 10.2; 17.9 | 8.3; 12.2 | 0.18 | 12.0; 9.4 | 1.17; 1.10 |

The sixth row reached its time limit before its final verification, which ended A. So `quarter-rate` and the node have one run less for 0.3.0 there. In every other run, every answer was right and `strew verify` passed.

**0.3.0 is no faster.** The four undisturbed pairs give 1.08, 1.10, 0.98 and 1.04 times the time of f58c9f2. In three of them, the worst second's p99 is 0.5 to 0.9 of f58c9f2's, and in the fourth it is higher.
No run has both under 10 ms, so by the main job's rule none of the times counts.

**Wrong guess:** that the 0.78 of [51fcdf03](where-the-time-goes.md#after-the-cheaper-gmac-and-larger-batches) would survive as about 0.87, since [yielding and the bound on bursts](../design/yielding-bulk-threads.md) had cost 4% and 7% in single failures.
The rest was not bisected. f58c9f2 itself took 416 to 446 s on that VM, and 335 to 401 s on these. 0.3.0 reads about 5% more per CPU second, on about 10% fewer cores.

## `quarter-rate`

| VM | Version | Wait, s | Projected, s | Transfer, s | Worst second's p99 | p99 | Median | p99 before the fault | GB read per CPU second | Nodes' cores; idle | Busiest disk; sender |
|---|---|---|---|---|---|---|---|---|---|---|---|
| A | f58c9f2 | 11 | 141 | 3.255 | 10.0; 21.5 | 9.7; 15.4 | 2.7; 7.2 | 2.0; 4.5 | 0.14 | 18.9; 7.0 | 1.14; 1.10 |
| A | 0.3.0 | 482 | 138 | 3.201 | 9.0; 21.0 | 8.2; 13.8 | 3.2; 5.4 | 1.9; 4.6 | 0.15 | 18.8; 7.2 | 1.14; 1.10 |
| A | f58c9f2 | 5,441 | 1,220 | 28.178 | 499.7; 639.0 | 245.8; 417.8 | 41.0; 92.2 | 64.5; 92.2 | 0.06 | 5.6 |  |
| A | 0.3.0 | 1,816 | 533 | 12.338 | 114.7; 151.6 | 86.0; 124.9 | 23.0; 45.1 | 48.1; 70.1 | 0.10 | 7.5 |  |
| A | f58c9f2 | 15 | 140 | 3.239 | 11.3; 18.9 | 10.2; 15.6 | 2.7; 7.2 | 1.7; 4.6 | 0.15 | 18.8; 7.4 | 1.17; 1.13 |
| B | f58c9f2 | 21 | 142 | 3.288 | 9.7; 17.4 | 9.5; 14.3 | 2.6; 6.9 | 2.0; 4.7 | 0.14 | 19.2; 6.7 | 1.14; 1.11 |
| B | 0.3.0 | 15 | 132 | 3.061 | 8.7; 17.9 | 8.1; 12.8 | 3.1; 5.5 | 2.0; 4.6 | 0.16 | 18.5; 7.8 | 1.17; 1.13 |
| B | f58c9f2 | 11 | 142 | 3.287 | 9.5; 23.6 | 9.2; 14.8 | 2.8; 7.3 | 1.9; 4.5 | 0.14 | 19.0; 7.0 | 1.14; 1.10 |
| B | 0.3.0 | 26 | 136 | 3.139 | 8.7; 20.0 | 7.8; 13.1 | 3.1; 5.4 | 1.9; 4.7 | 0.16 | 17.8; 8.8 | 1.14; 1.11 |
| B | f58c9f2 | 31 | 154 | 3.565 | 11.5; 21.0 | 10.8; 16.1 | 2.7; 7.2 | 1.9; 4.6 | 0.14 | 18.3; 7.6 | 1.20; 1.10 |
| B | 0.3.0 | 169 | 145 | 3.352 | 9.5; 23.6 | 9.0; 15.6 | 3.2; 5.4 | 2.4; 4.6 | 0.15 | 18.1; 8.2 | 1.23; 1.11 |

The four undisturbed pairs give 0.93 to 0.98 of the time. The median write is a quarter faster and the median read a sixth slower. The worst second's p99 of writes is unchanged.

## Reed-Solomon

| VM | Version | Wait, s | Projected, s | Transfer, s | Worst second's p99 | p99 | Median | p99 before the fault | GB read per CPU second | Nodes' cores; idle | Busiest disk; sender |
|---|---|---|---|---|---|---|---|---|---|---|---|
| A | 0.3.0 | 482 | 805 | 4.666 | 13.8; 18.9 | 11.0; 15.9 | 2.9; 5.4 | 2.2; 5.2 | 0.29 | 19.3; 6.6 | 1.14; 1.10 |

## One node, on VM A

| Load | Version | Wait, s | GB/s in; out | Append median; p99 | p99 without repair | Busiest thread | Cores | CPU s/GB |
|---|---|---|---|---|---|---|---|---|
| 3,000 IOPS | f58c9f2 | 11 | 0.65; 0.65 | 35.21; 124.50 | 43.34 | 0.99 | 3.05 | 3.19 |
| 3,000 IOPS | 0.3.0 | 482 | 1.03; 1.05 | 1.07; 4.26 | 0.43 | 0.51 | 6.07 | 3.36 |
| 3,000 IOPS | f58c9f2 | 5,441 | 0.29; 0.29 | 278.50; 441.05 | 343.89 | 0.97 | 2.06 | 3.76 |
| 3,000 IOPS | 0.3.0 | 1,816 | 1.05; 1.05 | 1.23; 4.75 | 0.52 | 0.50 | 5.96 | 3.02 |
| 3,000 IOPS | f58c9f2 | 15 | 0.55; 0.55 | 45.97; 135.18 | 26.10 | 0.99 | 2.91 | 3.51 |
| Unthrottled | f58c9f2 | 11 | 2.07; 2.07 | 0.32; 15.65 | 0.32 | 0.89 | 6.62 | 2.88 |
| Unthrottled | 0.3.0 | 482 | 2.63; 2.64 | 0.21; 1.65 | 0.43 | 0.88 | 7.33 | 2.32 |
| Unthrottled | f58c9f2 | 5,441 | 1.37; 1.37 | 3.04; 34.25 | 2.02 | 0.80 | 5.17 | 3.21 |
| Unthrottled | 0.3.0 | 1,816 | 2.79; 2.80 | 0.19; 2.72 | 0.41 | 0.86 | 7.30 | 2.19 |
| Unthrottled | f58c9f2 | 15 | 1.85; 1.86 | 0.62; 10.09 | 0.49 | 0.94 | 6.72 | 3.20 |

## Client requests, on VM B

One run of each, in series with waits of 11 and 15 s.

| `bench.peer_table`: IOPS; per core | f58c9f2 | 0.3.0 |
|---|---|---|
| 1 MiB writes, fresh | 1,903; 148 | 2,027; 164 |
| 1 MiB reads, fresh | 2,916; 246 | 3,511; 282 |
| The aging, 1.17 and 1.18 passes in 45 s | 96,709; 8,063 | 97,453; 8,339 |
| 4 KiB random writes | 89,747; 7,248 | 89,095; 7,391 |
| 4 KiB random reads | 153,667; 12,507 | 187,447; 16,222 |
| Depth 1, writes | 2,465; 808 | 2,122; 706 |
| Depth 1, reads | 2,709; 993 | 2,819; 1,466 |
| 1 MiB reads, aged | 1,649; 173 | 2,191; 176 |
| 1 MiB writes, aged | 1,146; 88 | 1,075; 83 |

Writes at depth 1 are 14% slower, and aged sequential writes 6%. One run cannot tell either from noise, and neither was examined.

| `bench.interfaces`: IOPS; per core | Reads: f58c9f2 | 0.3.0 | Writes: f58c9f2 | 0.3.0 |
|---|---|---|---|---|
| NBD | 31,149; 7,089 | 46,108; 11,166 | 25,408; 5,846 | 29,786; 7,103 |
| vhost-user | 48,063; 11,877 | 49,817; 13,499 | 26,846; 6,387 | 29,698; 6,925 |
| NVMe/TCP | | 47,777; 11,804 | | 28,853; 7,006 |

| `bench.encryption`, 0.3.0: IOPS; CPU us per request | Without TLS | With |
|---|---|---|
| 1 MiB reads | 3,340; 2,998 | 3,483; 2,901 |
| 1 MiB writes | 2,009; 5,224 | 2,060; 5,270 |
| Depth 1, reads | 3,538; 446 | 3,176; 511 |
| 4 KiB random reads | 203,971; 38.7 | 192,100; 42.2 |
| Depth 1, writes | 2,513; 1,013 | 2,409; 1,098 |
| 4 KiB random writes | 134,877; 56.2 | 115,780; 66.3 |

## The baseline, on VM C

[The baseline](baseline.md) alternated with 0.3.0 in `bench.rebuild --profile small --no-tls`. Its client rows did not fit in the time.

| Version | Wait, s | First failure: projected, s | Worst second's p99 | Median | Second failure: projected, s | Worst second's p99 |
|---|---|---|---|---|---|---|
| Baseline | 0 | 738 | 6.7; 9.0 | 1.6; 3.8 | 679 | 6.3; 7.9 |
| 0.3.0 | 12 | 521 | 20.0; 51.2 | 1.3; 4.4 | 372 | 5.0; 10.5 |
| Baseline | 101 | 806 | 6.3; 10.0 | 1.4; 3.6 | 710 | 5.9; 7.3 |
| 0.3.0 | 84 | 1,015 | 27.1; 61.4 | 1.6; 4.4 | 609 | 13.6; 24.6 |
| Baseline | 0 | 718 | 6.4; 8.4 | 1.8; 3.9 | 730 | 5.6; 6.9 |
| 0.3.0 | 0 | 491 | 18.9; 51.2 | 1.4; 4.9 | 407 | 5.4; 11.8 |

The manual marks the second pair, for its waits. **The first failure's write p99 is 6 times the baseline's in every run.** That failure hits a journal lane, and is the cluster's first; the two were not separated.
The write p99 before the fault is also higher: 5.2 to 7.1 ms, against 2.6 in the baseline's first run.

## Single runs of 0.3.0, on VM C

The first four ran at the same time, on 12, 8, 6 and 6 cores of their own. The series had a wait of 12 s up to the cloud load, and of 101 s after it.

| Benchmark | Result |
|---|---|
| `aging --read-runs 0`, three intervals: 1 + GC's bytes per client byte; all chunk bytes per client byte | 1.99, 2.14, 2.03; 1.79, 1.92, 1.82 |
| `slow_machine`: healthy; with a stopped machine | 39.1; 43.1 s |
| `rebuild --profile small --fault pause --failures 1 --iops 500`: detection | 31.557 s |
| `boot_storm`: the same blocks; different ones | 0.51, 0.61, 0.54; 3.71, 3.59, 3.63 s |
| `control_plane`, 200 machines: busiest thread; change of leader; power loss | 0.26; 2.83 s; 10.61 s |
| `cloud_load`, fresh: IOPS; cores; mean; p99 of reads, writes | 21,229; 25.4; 33 ms; 303, 311 ms |
| The same while a machine dies | 21,112; 26.3; 217 ms; 541, 1,475 ms |
| `busy_neighbor`: the busy volume; the others' p99, maximum | 73,060 IOPS; 7.17, 12.1 ms |
| `takeover`, killed: first read; first write | 2.37, 2.26, 2.13; 2.50, 2.42, 2.32 s |
| Paused | 3.12, 2.33, 3.10; 3.17, 2.48, 3.15 s |
| `command_latency`: the lowest, middle and highest median; the maximum | 42, 50, 67 (`volume list`); 79 ms |
| `second_site`: 4,096 MiB; 82 MiB of changes | 21.50; 2.19 s |
| `peer_table --disk-mib 1024 --seconds 2 --aging-seconds 15`, 0.6 passes, IOPS: 1 MiB writes, reads; aged | 2,083, 3,408; 1,032, 2,247 |
| Its 4 KiB writes, reads; at depth 1 | 64,429, 110,746; 1,673, 2,505 |

The cloud load is worse than the 21.8 cores and 125 ms of [an earlier run](cloud-load-amplification.md#the-corrected-benchmark) of 3 s. This one lasted 10 s. f58c9f2 did not run beside it.

## Beside Vitastor

Three alternating rounds on 14 cores of another EPYC VM, whose other 18 ran tests. Each row took 5 s with fio, and Strew's aging reached 0.69, 0.65 and 0.72 passes.

| IOPS | Strew | Vitastor 3.2.3 | Per core: Strew | Vitastor |
|---|---|---|---|---|
| 1 MiB sequential reads, fresh | 2,551; 2,692; 2,883 | 2,691; 2,341; 2,429 | 218; 236; 233 | 278; 266; 270 |
| The same, aged | 1,416; 1,294; 1,450 |  | 124; 117; 120 |  |
| 1 MiB sequential writes, fresh | 1,421; 1,536; 1,613 | 1,392; 1,265; 1,192 | 123; 132; 134 | 160; 155; 147 |
| The same, aged | 789; 817; 912 |  | 66; 71; 71 |  |
| 4 KiB random reads | 98,345; 87,995; 93,071 | 64,172; 71,431; 79,335 | 9,814; 8,960; 9,223 | 5,959; 6,404; 6,789 |
| 4 KiB random writes | 48,190; 42,842; 54,999 | 5,707; 5,153; 5,466 | 4,674; 4,434; 5,032 | 477; 458; 483 |
| Depth 1, reads | 1,977; 1,745; 2,184 | 1,483; 1,477; 1,547 | 796; 666; 927 | 1,683; 1,639; 1,599 |
| Depth 1, writes | 1,513; 1,288; 1,696 | 364; 389; 473 | 431; 362; 531 | 170; 181; 194 |

## Not run

The overloaded host used up the time of `spread`, the 60 s without repair, the even fill, the node on `O_DIRECT` files, `quarter-rate` with the cloud load, the cloud load in GC's steady state, and the restart and reload of a gateway.
