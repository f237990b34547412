# The runs behind the published figures

[The manual](../docs/performance.md) has the commands. Each comparison ran on a fresh 32-core AMD EPYC VM, 0.1.0 and the new code in turn, both driven by the new scripts.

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
