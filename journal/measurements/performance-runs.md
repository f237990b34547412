# The runs behind the published figures

[The manual](../../docs/performance.md) has the commands. Each comparison ran on a fresh 32-core AMD EPYC VM, 0.1.0 and the new code in turn, both driven by the new scripts.

## Rebuild, at 1e728dd

The first and third failure of a run hit a disk of a journal lane. "Wait" is the time that the VM's cores waited for its host during the whole run.

| Run | Wait, s | Transfer of 3 GiB, s | Of 1 GiB, s | Worst second's p99 of each failure, reads / writes, ms | Fit, s |
|---|---|---|---|---|---|
| 0.1.0, 1 | 14 | | | | |
| New, 1 | 22 | 2.390, 2.408 | 0.880, 0.940 | 10.0 / 15.1, 11.0 / 19.5, 10.0 / 14.3, 9.5 / 13.1 | 386 |
| 0.1.0, 2 | 1.3 | 5.777 | 2.164 | 61.4 / 77.8, 59.4 / 81.9 | 942 |
| New, 2 | 28 | 2.744, 2.431 | 1.018, 0.885 | 9.2 / 15.4, 9.5 / 17.9, 10.2 / 12.3, 8.2 / 10.5 | 424 |
| 0.1.0, 3 | 1.1 | 5.653 | 2.166 | 59.4 / 84.0, 55.3 / 77.8 | 909 |
| New, 3 | 161 | 2.811, 2.741 | 0.926, 0.908 | 15.6 / 19.5, 17.9 / 21.5, 9.7 / 11.8, 8.2 / 10.0 | 482 |

- The first run was stopped after 280 s in its last `strew verify`, and its figures were not kept. The later runs of 0.1.0 took 155 s.
- Nodes read 0.16 to 0.19 GB per CPU second on 18 to 20 cores, against 0.11 to 0.13 on 12. So the gain is about 1.5 from efficiency and 1.5 from using more cores.
- All 12 rebuilds of the new code ended, read 2.75 bytes per lost byte, and logged no `machine_slow`.
- It is not known whether the new code's longer waits come from its higher load or from the host's other tenants.

## Reed-Solomon, one run at 5a12b0a

`bench.rebuild --set gateway.code=reed-solomon --failures 2 --lost-mib 2048 --small-lost-mib 512 --quiet-seconds 0 --warmup-seconds 5`, without 0.1.0 beside it,
with a wait of 16 s. The transfers took 3.846 and 1.094 s, on 21 and 19 cores. That projects to 952 s by the fit and 1,025 s in proportion, which misses both the
target of 360 s and 15 minutes. The worst second's p99 was 13.8 ms for reads and 17.4 ms for writes.

## A VM half as fast, single runs at 6999885

The build took 234 s on this VM instead of 110 s. Projections are in proportion.

| Run | Lost, MiB | Transfer, s | Projected, s | Client p99, reads / writes, ms | Other figures |
|---|---|---|---|---|---|
| `full-rate`, Reed-Solomon | 1,029 | 3.54 | 1,839 | 54 / 72 in the worst second | |
| `full-rate`, Clay, 3 bulk threads at nice 10 | 2,060 | 3.97 | 1,030 | | |
| `latency` | 2,062 | | 215 | 39 / 55 in the worst second | 2.89 bytes read per lost byte |
| `--profile spread --failures 1` | 3,830 | 17.4 | 139 | 1,573 / 205 | Busiest disk 1.26, busiest sender 1.20, first read after 0.41 s |

One node repaired 0.32 GB/s, and 0.38 GB/s unthrottled on 8 cores. The appends alone saturated its main thread (0.92 cores).

## An overloaded host, at a1cea10

The processor was an AMD EPYC of family 25, model 1. The builds took a normal 87 s (0.1.0) and 108 s, but in every run the VM's cores waited minutes for the host.
The runs are in order. Runs 1 to 6 are `bench.rebuild --failures 1 --lost-mib 2048 --small-lost-mib 0 --quiet-seconds 0 --warmup-seconds 6`, with `--strew` for 0.1.0.
Run 7 is `bench.rebuild --failures 4 --lost-mib 3072 --small-lost-mib 768 --quiet-seconds 0 --warmup-seconds 6`.

| Run | Version | Wall time, s | CPU time, s | Wait, s | Result |
|---|---|---|---|---|---|
| 1 | 0.1.0 | 178 | 580 | 465 | Timeout of 170 s before it reported a rebuild |
| 2 | New | 158 | 551 | 1,305 | Timeout of 150 s after the rebuild; no result of the final verification |
| 3 | 0.1.0 | 178 | 773 | 1,488 | Timeout of 170 s after the rebuild; no result of the final verification |
| 4 | New | 136 | 697 | 964 | No client error, wrong read or damaged chunk |
| 5 | 0.1.0 | 178 | 848 | 1,221 | Timeout of 170 s after the rebuild; no result of the final verification |
| 6 | New | 107 | 652 | 293 | No client error, wrong read or damaged chunk |
| 7 | New | 278 | 1,846 | 375 | No client error, wrong read or damaged chunk; 553 s by the fit, 566 s in proportion |

Latencies are for reads / writes, in ms. Every failure but the second and fourth of run 7 hit a disk of a journal lane. Detection always took less than one poll.

| Run | Lost, MiB | Read per lost byte | Transfer, s | Projected, s | p99 before the fault | Worst second's p99 | Busiest disk; sender | Nodes' cores; GB per CPU second |
|---|---|---|---|---|---|---|---|---|
| 2 | 2,059 | 2.75 | 10.886 | 2,823 | 156 / 172 | 3,473 / 3,523 | 1.14; 1.10 | 4.9; 0.11 |
| 3 (0.1.0) | 2,049 | 2.77 | 26.814 | 6,990 | 135 / 148 | 17,630 / 17,664 | 1.18; 1.13 | 4.5; 0.05 |
| 4 | 2,060 | 2.79 | 7.027 | 1,822 | 38 / 45 | 606 / 623 | 1.14; 1.10 | 7.1; 0.12 |
| 5 (0.1.0) | 2,049 | 2.75 | 20.926 | 5,455 | 117 / 139 | 8,913 / 8,973 | 1.14; 1.11 | 5.1; 0.06 |
| 6 | 2,060 | 2.75 | 3.150 | 817 | 4.7 / 6.4 | 213 / 246 | 1.14; 1.10 | 12.0; 0.16 |
| 7 | 3,090 | 2.75 | 2.947 | 509 | 2.2 / 3.6 | 28.2 / 34.8 | 1.17; 1.10 | 16.2; 0.19 |
| 7 | 3,090 | 2.75 | 3.550 | 613 | 1.9 / 3.5 | 61.4 / 81.9 | 1.16; 1.10 | 15.5; 0.16 |
| 7 | 773 | 2.75 | 0.832 | 575 | 1.8 / 3.4 | 37.9 / 44.0 | 1.18; 1.11 | 16.1; 0.17 |
| 7 | 773 | 2.75 | 0.863 | 597 | 2.2 / 3.6 | 31.2 / 41.0 | 1.28; 1.15 | 15.8; 0.16 |

- Within each version, the transfer times of runs 2 to 6 rise with the wait. The waits differ too much for a gain over 0.1.0 to be derived from them.
- Run 7 is slower than the runs of 1e728dd, and its wait is longer. Its bytes per CPU second are the same. That points to the host, but the two commits were not compared on one VM.
- The runs that timed out ended by SIGKILL. Whether they left files or processes that affected later runs was not checked.
- a1cea10 lacks c13e95e, which removes a busy loop while all outstanding sources of a repair are late. Its effect on these runs is not known.
- The runs used all the time available, so these were skipped at this commit: Reed-Solomon by the fit; `bench.single_node` (60 s, unthrottled, Reed-Solomon, a real file system);
  the profiles `latency`, `doubled`, `disk-bound`, `peak`, `random` and `literal`; `--fault kill`; `--tc`; the sharding experiment; `bench.control_plane`; `bench.stalls`; `bench.slow_machine`.

## Client path, at 2613cfb

The mode with NBD TLS was left out. The waits were 0.2 to 0.4 s. The first run of 0.1.0 reached its time limit after its last measurement, while it read the volumes back.

| | 0.1.0 | New | 0.1.0, TLS | New, TLS |
|---|---|---|---|---|
| Random reads, 1,000 IOPS | 247, 221, 244 | 295, 258, 281 | 197, 188, 199 | 237, 230, 271 |
| Random writes, 1,000 IOPS | 155, 151, 155 | 167, 160, 175 | 96, 97, 97 | 136, 134, 150 |
| Sequential reads, MB/s | 3,795, 3,970, 4,453 | 3,499, 3,279, 3,408 | 2,493, 2,421, 2,254 | 2,635, 2,591, 3,266 |
| Sequential writes, MB/s | 2,168, 2,254, 2,266 | 2,279, 2,076, 2,254 | 1,136, 1,032, 1,128 | 1,525, 1,723, 1,738 |

Flow control was suspected of slowing sequential writes by 20 to 50%. Their rate is unchanged, but without TLS the nodes spend 2,933 us per MiB instead of
2,163. Sequential reads without TLS lost 14%, with 1,283 us per MiB in the nodes instead of 1,105. Neither was bisected.

## Rebuild, dd99b33 against df37df9

On a contended VM, 050e69d had projected to 471 to 685 s, against 429 to 444 s for 50fea61. Its cores waited 25 to 113 s per run, against 8 to 42 s.
On an earlier VM, 4a3b9ce had 339 to 379 s, against 334 to 384 s for df37df9. These alternating runs repeat the comparison with the release. Every answer was right.

| | df37df9 | dd99b33 |
|---|---|---|
| Projected time, s | 335, 343, 355 | 382, 404, 362 |
| Worst second's p99, reads, ms | 10.0, 12.0, 13.3 | 29.2, 12.3, 12.0 |
| Worst second's p99, writes, ms | 11.0, 13.1, 18.9 | 45.1, 18.9, 16.9 |
| Wait for the host, s | 3, 15, 7 | 5, 43, 51 |

The ranges of the time do not overlap, and the run with a wait of 5 s is slower too. So the median's 11% is probably a cost of the fixes. It was not bisected.
