# Performance of 0.1.0

These are the figures and run notes that were published with 0.1.0, and the targets of that time. [The manual](../../docs/performance.md) has today's.

**The rebuild headline below was misleading.** It scaled disks and links down by 10 but not the processor, and left encryption off, which hid
the bottleneck. Later runs of 0.1.0 on an idle 32-core VM, with `bench.rebuild --profile latency --failures 1`:

| Further options | Projected, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| None | 148, 139, 152 | 16, 7, 8 | 37, 10, 11 |
| `--set cluster.encryption=always` | 194, 203, 182 | 32, 39, 29 | 119, 131, 117 |
| That, and `--machines 14 --bandwidth-divisor 1 --iops 21000` | 1,145, 948, 1,101 | 16, 15, 18 | 47, 50, 57 |
| That with Reed-Solomon | 2,512, 2,366, 2,355 | 12, 12, 12 | 19, 19, 20 |

## Rebuild

An 8 TB disk among 200 machines projects to a mean of **129 s with Clay**, the default, and **331 s with Reed-Solomon**. Clay misses
its target of 128 s in 2 of 6 rebuilds, and the p99 of writes exceeds 10 ms in 7 of the 12. Only the failing disk's ranges were filled
([method](../../docs/benchmarks.md)). No run had a client error or a wrong read.

```
/usr/bin/python3 -m bench.rebuild --profile PROFILE --failures N [--lost-mib N] [--set gateway.code=reed-solomon]
```

**`latency --failures 2`**, 4 GB per failure, on a 32-core AMD EPYC VM that ran nothing else, in three runs per code. The first failure
hits a disk of a journal lane. Clay has 32 s of latency samples and Reed-Solomon 83 s.

| | Clay, a lane's disk | Clay, another disk | Reed-Solomon, a lane's disk | Reed-Solomon, another disk |
|---|---|---|---|---|
| Roofline; target | 88 s; 128 s | 88 s; 128 s | 256 s; 360 s | 256 s; 360 s |
| Transfer, measured, s | 5.2, 6.2, 5.6 | 4.9, 5.0, 5.3 | 14.0, 13.8, 14.2 | 13.3, 13.9, 13.4 |
| Projected, s | 126, **149, 133** | 118, 119, 126 | 337, 332, 340 | 319, 334, 322 |
| Read p99, ms | 6.9, 7.2, 6.7 | 7.4, 7.6, 7.2 | 6.3, 6.7, 5.2 | 5.5, 7.6, 6.1 |
| Write p99, ms; target 10 | 9.7, **10.5**, 9.7 | **12.5, 11.5**, 9.5 | **10.2, 11.0**, 9.2 | 9.0, **11.5, 11.3** |
| Worst second, reads / writes | 9.5 / 13.3 ms | 8.7 / 16.4 ms | 12.8 / 21.0 ms | 12.3 / 23.0 ms |
| Busiest disk / fair share | 1.13 | 1.16 | 1.17 | 1.24 |

The nodes use 13 to 18 cores, and requests wait in their event loops: without processor cost, a simulation gives 114 s and
a write p99 of 6.5 ms. Clay's slow rebuilds end in a tail, probably on the disks that also serve a journal. Longer queues
remove it and cost latency ([journal](rebuild-roofline.md)).

![Client p99 in each second of a Clay rebuild](../plots/rebuild-client-p99.svg)

The plot is of another run, whose first second was slower than any in the table. The load generator's clock starts slightly later
than the one that places the shading.

**The other profiles.** Each row is one run unless it lists several. "Shared" is 8 to 26 cores of such a VM beside other work. A smaller loss makes the
projection worse, because it multiplies the fixed costs.

| Profile | Code | MiB lost | Host | Transfer | Result | Target |
|---|---|---|---|---|---|---|
| `literal --fault pause` | Clay | 3,812 | shared | 142 s | 201 s with detection; 1.89 shares | 900 s; 2 |
| `literal --fault pause` | Reed-Solomon | 3,812 | shared | 335 s | 398 s with detection; 1.26 shares | 900 s; 2 |
| `spread`, 10 disks | Clay | 1,906 | shared | 9.5 to 63 s | **152 to 242 s, median 171; once 1,014 s** | 128 s |
| `spread`, 10 disks | Reed-Solomon | 1,906 | shared | 23 to 33 s | **374 to 525 s, median 407** | 360 s |
| `doubled` | Reed-Solomon | 2,048 | idle | 4.1 to 4.7 s | **1.43, 1.52, 1.64 x roofline**; p99 up to 5.4 / 8.4 ms | 1.4 x; 10 ms |
| `disk-bound` | Reed-Solomon | 1,024 | idle | 5.3 to 5.4 s | 1.34, 1.33, 1.32 x roofline; write p99 **11.0**, 9.5, 8.1 ms | 1.4 x; 10 ms |
| `latency --tc`, with TLS between the nodes | Reed-Solomon | 2,048 | idle | 8.9, 8.8 s | **1.56, 1.54 x roofline; p99 22 / 117 ms**; a third run was stopped after 90 s | 1.4 x; 10 ms |
| `latency --tc`, without encryption | Reed-Solomon | 1,538 | shared | 6.3 s | **1.46 x roofline; p99 11.0 / 16.9 ms** | 1.4 x; 10 ms |
| `overload` | Reed-Solomon | 638 | shared | 30.3 s | 869 s | 900 s |
| `overload`, twice | Clay | 680, 658 | shared | 15.3, 16.8 s | 412, 467 s | 900 s |
| `unthrottled` | Reed-Solomon | 1,024 | idle | 1.5 to 1.7 s | **0.40, 0.37, 0.40 GB read per processor second** | 1 GB |

- On `spread` the 200 nodes had only 10 to 12 cores and nearly filled them. The host ran out of memory about when the 1,014 s rebuild ran.
  Without processor cost, 48 such machines give 110 s with Clay and 332 s with Reed-Solomon at the full share per disk.
- There a share is 1.6 fragments. With Reed-Solomon, the busiest disk wrote 1.26 shares in 5 rebuilds and **1.88 in the other 5** (bound 2,
  aim 1.5). The busiest machine sent up to 1.19 times the mean, and received up to 1.15 except **once 1.30** (target 1.2). Three more
  rebuilds on 14 cores projected 362, 495 and 354 s; the slow one read 11.4 bytes per byte instead of 8, for an unknown reason. With Clay the busiest disk wrote up to 1.39 shares, and the busiest machine sent
  **1.23 to 1.77 times the mean**, because Clay cannot choose its sources. At the full size, on `literal`, that figure was 1.14.
- Unthrottled, 70% of the processor time is in the kernel: loopback TCP, wake-ups and tmpfs.
- The rows of `literal`, `overload`, `spread` with Clay and `--tc` without encryption are of an earlier planner, and so are these: with `--mixed-weights --lost-mib 1024`, Reed-Solomon gave 1.00
  shares, 1.04 sent and 1.07 received. On `wide --lost-mib 1024`, the first repair read came 1.4 s after the report (target
  2 s), and the leader used 0.5 cores and 541 MiB (targets 2 cores and 4 GB).

![Repair bytes of each disk in the first Clay rebuild of the spread profile](../plots/rebuild-disk-load.svg)

**The smallest cluster** of the reference hardware that rebuilds a full 8 TB disk within 15 minutes has **34 machines with
Clay** and **76 with Reed-Solomon**. That is the worst projection of `latency` x 200 / 900 s; the rooflines give 20 and 57.
It assumes that load, and a disk that returns errors.

`build/bin/simulation_test --gtest_filter='Churn*'` judges churn and priority from the disks' listings, on 18 simulated
machines with the default grace periods. `tests/cluster/test_churn.py` does so from the disk files of 13 to 24 real nodes.
Its rebuilds run on links of 0.5 MiB/s. Each figure is from one run unless it is a range.

| Event | Simulated | Real processes |
|---|---|---|
| A disk pauses for 20 s; a machine is off for 4 minutes (real: 20 s) | Only the missed writes are repaired. | The same |
| A third of the machines are cut off for 400 s (real: 30 s, with a grace period of 10 s) | Nothing moves. | The same |
| During a rebuild a second disk fails, or the leader is killed; a machine is lost | 1.00 bytes written per byte lost | 1.00 |
| The disk returns during its rebuild | 1.00 bytes written per byte lost | 1.00 |
| A disk fails while two machines are cut off for 4 s | 1.00 bytes written per byte lost | |
| Two more disks fail during a rebuild: stripes that lacked 2 and still wait when the last that lacked 3 is whole | 91% | 97 to 100% |
| Stripes that lacked 1 and still wait when the last that lacked 2 is whole | 94% | 89 to 95% |

The last two rows have six real runs, and the tests require 50% ([journal](churn.md)).

### Balance on small clusters

The busiest disk's multiple of its [fair share](../../docs/guarantees.md#p7-rebuild-balance). The plans are from
`experiments/placement/measure_small_clusters.cc`, with 20 failures for each shape and 1 to 12 disks per machine. The real rebuilds are
`fail_disk` of `tests/independent/`, under load, with 2 disks per machine and a share of only 1 to 2 fragments.

| Machines | Plans: equal machines, 200 fragments per disk | Plans: 1.4 fragments per disk | Plans: weights 1 or 2 at random, 200 fragments | Real rebuilds |
|---|---|---|---|---|
| 12 | 1.00 | 1.04 | 1.00 | 1.00 in 4 |
| 13 | 1.50 | **3.06** | **6.73** | 1.36 to 1.88 in 32; **2.21 and 2.25** |
| 14 | 1.46 | 1.54 | **6.27** | 1.25 to 1.64 in 18 |
| 15 | 1.42 | 1.42 | **3.68** | 1.27 to 1.56 in 6 |
| 16 | 1.40 | 1.43 | **5.02**, with one disk per machine | |

No choice of targets meets 2 for the figures in bold. Of 4,240 plans, 369 exceed 2, and for 367 of them that is unavoidable
([journal](../design/rebuild-balance.md)).

On `spread --mixed-weights --lost-mib 512` with Clay, three rebuilds each gave 1.00 shares, 1.17 times the mean for the busiest receiver,
and **1.42 to 1.59** for the busiest sender. All processes shared 3 cores, with the nodes at a lower priority, so their times mean
nothing. At equal priority, the leader changed 9 times in three rebuilds, which gave 1.01, 1.01 and 2.00 shares.

## Client path

`/usr/bin/python3 -m bench.peer_table` runs 16 nodes with one 2 GiB tmpfs disk each, 4 gateways, and the
client, all on 14 cores. Eight volumes fill 70% of the usable capacity. The client is `strew_load` on a unix socket, and it
checks every read; `--generator fio` uses fio's nbd engine instead. Two passes of random writes come before the 4 KiB rows.
The nodes use loopback TCP, as the peers do.

The four systems ran one after another on the same 14 cores of a 32-core AMD EPYC VM, with `--seconds 10` and default
settings. The peers ran EC 8+4 with their own fio engines. Tests ran on 6 to 18 of the other cores. `baseline` reached only 1.2
passes before its 4 KiB rows, and none before its last two; two of its rebuilds ran on 14 other cores. Each cell is the median and range
of three runs, except that those per core give only the median. The ratios are of medians, and above 1 Strew is better.

| Workload | Ceph 16.2.15 | Vitastor 3.2.3 | `baseline` | Strew | x Ceph | x `baseline` | x Vitastor | Target |
|---|---|---|---|---|---|---|---|---|
| 4 KiB random writes, 8 x depth 32, 1,000 IOPS | 1.3 (1.3-1.4) | 6.7 (6.6-7.0) | 42 (40-42) | 63 (62-64) | 48 | 1.5 | 9.4 | **15: missed** |
| 4 KiB Zipf 1.1, 70% writes, 1,000 IOPS | 1.5 (1.5-1.6) | 7.1 (6.2-8.0) | 82 (76-87) | 148 (137-148) | 96 | 1.8 | 21 | 20 |
| 4 KiB random reads, 8 x depth 32, 1,000 IOPS | 7.1 (6.5-7.5) | 98 (95-101) | 130 (124-134) | 201 (196-217) | 28 | 1.6 | 2.1 | **3: missed** |
| 4 KiB write at depth 1, mean ms | 6.7 (6.1-6.8) | 2.0 (2.0-2.1) | 0.68 (0.64-0.69) | 0.57 (0.56-0.59) | 11.8 | 1.2 | 3.5 | 3 |
| 4 KiB read at depth 1, mean ms | 2.8 (2.6-2.9) | 0.53 (0.52-0.57) | 0.48 (0.47-0.50) | 0.44 (0.44-0.45) | 6.3 | 1.1 | 1.2 | **2: missed** |
| 1 MiB sequential writes, GB/s | 0.72 (0.70-0.75) | 1.86 (1.80-1.90) | 1.50 (1.45-1.50) | 2.41 (2.28-2.46) | 3.3 | 1.6 | 1.3 | **2: missed** |
| 1 MiB sequential reads, GB/s | 1.84 (1.59-1.90) | 3.49 (3.38-3.58) | 2.88 (2.82-3.05) | 4.83 (4.81-4.89) | 2.6 | 1.7 | 1.4 | **2: missed** |
| Longest request while a node pauses for 20 s, ms | 20,158 (20,127-20,204) | 15,453 (14,038-16,007) | 26 (14-43) | 18 (18-28) | 1,100 | 1.5 | 860 | 100 ms |
| p99 during an unthrottled rebuild, ms | 535 (398-672) | 789 (761-893) | 37 (29-39) | 19 (15-22) | 27 | 1.9 | 41 | **10 ms: missed** |
| Random writes per core, IOPS | 95 | 538 | 4,820 | 6,296 | 66 | 1.3 | 12 | |
| Random reads per core, IOPS | 519 | 7,593 | 11,682 | 16,793 | 32 | 1.4 | 2.2 | |

- This VM's speed varies by a factor of 1.5 between hours, and Strew follows it more than Vitastor does
  ([journal](../design/client-path.md#the-side-by-side-runs)).
- The throughput rows are limited by the four gateway loops: by system calls and wake-ups for reads, by flushes and GC too
  for writes, and by copies and encoding for large requests. The figures per core include the client, which polls.
- A read at depth 1 is four wake-ups, and follows the host's load. On a VM that ran nothing else, Strew took about 0.2 ms.
  `cluster.busy_poll_us = 1000` with `--pin` made requests at depth 1 1.8 times as fast.
- The rebuild row follows minutes of light load. Right after peak writes a rebuild
  [waits for GC](#garbage-collection).

`-m bench.fleet_load --volume-mib 8` offers skewed 4 KiB requests, 75% writes, to 1,000 volumes, and spreads the volumes over
the gateways by their rates. It had all 32 cores of a VM that ran nothing else.

| Options | IOPS served | p99 in 9 measurements | p99 through a disk failure; target 10 ms |
|---|---|---|---|
| `--seconds 6` | 296,000 | **44 to 98 ms** | **2.3, 1.6, 2.3 s** |
| `--seconds 6 --iops 100000 --gateways 8 --load-threads 4` | 99,000 | 2.9 to 5.8 ms | **11.5, 11.5, 12.0 ms** |
| `--seconds 3 --disk-mib 900 --volume-mib 4`, all disks as files on one virtual block device with ext4; 3 measurements of an earlier gateway | **87,000** | **8.4 to 8.7 s** | Not finished |

So 300,000 IOPS at a p99 of 10 ms is missed. With 1,000 connections a gateway loop saturates at about 30,000 IOPS, and the
machine has no cores left for a rebuild. Flushes then fall behind, and writes wait for room in the journal.

| `-m bench.busy_neighbor --seconds 5 --disk-mib 1024`, on that VM | Three runs | Target |
|---|---|---|
| One volume at depth 256, 75% writes, limited by its gateway loop | 102,000, 109,000, 105,000 IOPS | 100,000 |
| p99 of its 16 neighbors on that thread | 7.3, 7.3, 7.0 ms | 10 ms |

[journal/design/client-path.md](../design/client-path.md) has the roofline and each change's own gain.

Raise `gateway.threads` when a gateway's core is saturated. A volume is served by one thread, and volumes take turns among
the threads. Threads appear as the gateways `NAME`, `NAME/1` and so on, and divide `gateway.index_memory` equally. After a
restart with fewer threads, the journals of the others are taken over like those of a dead gateway. A gateway keeps up to
768 MiB per thread of the heap that it has used, and up to 96 MiB ahead of that.

## Separate machines

These runs used one-core VMs on shared hosts, with 2 disk files each, internal TLS, and tunnels between them that carry about
60 MB/s per core with a 2 ms round trip and 60,000-byte packets. Processors differ by up to 2x between the VMs. Gateways ran on
VMs of their own, each with `strew_load` beside it. [The journal](separate-machines.md) has the commands.

**Rebuild.** All disks were filled evenly to 1.3 GB, each machine's link was capped outside the VM at 5 MB/s, and three disk
files were truncated in turn. Clients sent 12 requests per second and machine, and every read was right.

| Code | 50 machines | 200 machines | Rooflines | Best run, 50 / 200; ideal 4 |
|---|---|---|---|---|
| Clay | 24.5, 25.8, 25.6 s | 12.0, 9.4, 8.7 s | 14.2, 3.5 s | 2.8 |
| Reed-Solomon | 54.9, 70.8, over 70 s | 25.1, 17.7, 18.6 s | 41, 10.3 s | 3.1 |

Clay is twice as fast at both sizes. Time falls **less than in proportion**, because at 200 machines each one rebuilds only 12
fragments, so the start and the tail weigh more. With Clay the busiest disk wrote at most 1.31 times its share. Client p99
**missed 10 ms by far**: 170 to 210 ms on 50 machines and 410 to 880 ms on 200, at a median of 7 to 60 ms. One packet occupies such
a link for 12 ms. On 16 two-core machines at 25 MB/s, read and write p99 were 42 and 58 ms before a rebuild, and 37 and 57 ms around it.

| Run, without caps | Result |
|---|---|
| One of 200 machines loses power under 62,000 IOPS and 1.8 GB/s, closed loop, without TLS | No error. p99 was 86 ms for reads and 120 ms for writes, and the longest request took 1.4 s. After `machine fail`, its 1.4 GB were rebuilt in 6.5 s at 1.17 times the fair share. |
| 1,000 machines: 950 nodes, 47 gateways, 3 controllers; 157 MB per disk | Health `ok` 20 s after the start; the leader used 194 MiB. The one undisturbed rebuild took 3.4 s, with one fragment per target. During another, the tunnels' set-up silenced 471 machines for up to 4 s: it took 7.3 s, and one disk got 3 fragments. A third had not ended after 20 s, while about 20 machines could not reach one other. |

**Throughput**, with one gateway per two nodes and two volumes per gateway; one run of 8 s each:

| Workload | 16 nodes | 64 nodes | Ratio; ideal 4 |
|---|---|---|---|
| 4 KiB random writes, depth 32, IOPS | 40,200 | 156,600 | 3.9 |
| 4 KiB random reads, depth 32, IOPS | 44,300 | 131,600 | 3.0 |
| 1 MiB sequential writes, depth 8, MB/s | 632 | 2,176 | 3.4 |
| 1 MiB sequential reads, depth 8, MB/s | 995 | 3,661 | 3.7 |

## Garbage collection

`make bench-aging` fills 16 disks to 80% of their usable capacity, overwrites that twice, and measures three times. These
runs had five cores of a busy 32-core AMD EPYC VM, one gateway and `--disk-mib 832 --aging-passes 1.5 --passes 0.2`, so only
their ratios mean much.

| Per byte that a client writes | `--load uniform` | `--volumes 16 --iops 4500` (cloud load) |
|---|---|---|
| Flushed, or written straight to chunks | 1.00 | 0.77, 0.79, 0.77 |
| Moved by GC | 1.99, 1.84, 1.81 | 0.94, 1.07, 0.91 |
| Write amplification: their sum | 2.99, 2.84, 2.81; target 3 | **1.71, 1.86, 1.68; target 1.5: missed** |
| Sent by the gateway, with journal and parity | 5.9 to 6.1 | 3.7 to 4.0 |
| Written to disks | 6.1 to 6.4 | 4.1 to 4.4 |
| Sequential reads of all volumes, aged / fresh | 0.2 to 0.4 | **0.42; target 0.5: missed** |
| The same for the two busiest volumes | 0.2 to 0.5 | **0.30: missed** |

The read ratios follow the host's load; that of all volumes under the cloud load has been up to 0.64. Aged reads are limited by
the CPU time of their many requests. With `--gateways 4 --volumes 32 --disk-mib 768` the cloud load's
amplification was 1.90 to 2.11, because four journals take space from GC. At 70% live data, that of uniform writes is 2.2.

A rebuild that needs more space than GC keeps free [waits for GC](../../docs/repair.md), and client writes continue. With
`-m bench.peer_table --rows write_peak rebuild --disk-mib 640 --gateways 2 --cores 5`, a disk fails right after random writes at
full speed. No write was blocked in three runs, and the longest request took 75, 67 and 66 ms on five shared cores.

With `--volumes 200 --gateways 2 --live-percent 65 --disk-mib 896 --iops 7000 --rebuild-iops 1500`, a rebuild read **2.87** bytes per byte
rebuilt two minutes after the load, against a target of 3.0. Under the load it read 3.90: in volumes of 30 MiB much of the
data is in short chunks that are not merged yet, and on the busy host a fifth of the Clay repairs fell back to 8 sources.

`make bench-cloud-load` serves the cloud load from 24 machines x 12 disks at 250 MB/s and 10 Gb/s, with 480 volumes at a Zipf
exponent of 0.5 and GC in its steady state at 70%. The target is a p99 of 10 ms at 1,500 IOPS per machine, and it is
**missed**: emulating the cluster takes 29 of the VM's 32 cores, and other work was running too.

| `--open-percent 7` and | IOPS served | p99 of reads / writes, ms |
|---|---|---|
| `--seconds 8` | 36,700, 36,400, 35,600 | 1,180 / 1,212, 688 / 934, 623 / 885 |
| The same while a machine dies | 36,400, no errors | 2,294 / 2,556 |
| `--gateways 14` | 35,700 to 36,500 | 213 / 451; in a later run 868 / 1,081 to 2,884 / 3,146 |
| `--gateways 14 --iops-per-machine 750` | 18,100 | 55 / 56 |
| `--gateways 14 --iops-per-machine 375 --burst-factors 0` | 9,000 | 9.7 / 13.1 |

See [journal/design/garbage-collection.md](../design/garbage-collection.md).

## Many volumes

`make bench-many-volumes` connects 40,000 volumes to four gateways, writes to each, and reads all of it back. The whole
cluster and its clients had four to six cores of a busy VM.

| | Measured in two runs | Target |
|---|---|---|
| Cloud load of 3,000 IOPS over all volumes | no errors; p99 197 and 127 ms | |
| Memory of an idle, connected volume | 31 and 32 KiB allocated; 26 and 18 KiB resident | 64 KiB |
| Traffic of the idle gateways, with 4 and with 40,004 volumes (one run) | 11.4 and 12.7 kB/s | none per volume |
| Processor time of the idle gateways | 0.38 and 0.33 cores in all | |
| Carry-forward per volume and length of the journal | 36 bytes if idle; 3.6 KB until `gateway.idle_timeout` | |
| The same per byte that other volumes write | 0.004 and 0.003; 0.22 and 0.26 | |
| With 200,000 volumes (`--volumes 0`, one run): create, show, status | 0.04, 0.03, 0.06 s; 756 creates per second | |
| The same: list all | 5.5 s | |

An [overload](../../docs/nbd.md#overload) costs only time. With `-m bench.many_volumes --bursts --gateways 2 --volumes 20000` on four
busy cores, every volume sent four writes of 32 KiB at once, then one read of 128 KiB, then 32 reads of 4 KiB. The bursts
took 45, 18 and 33 s with their connections, without an error (one run; [journal](../design/back-pressure.md)).

`build/bin/strew_index_bench` measures synthetic indexes whose chunks are in memory:

| Index | Measured | Target |
|---|---|---|
| 1 TiB, written sequentially | 6.4 MiB stored, 9.1 MiB in memory | 16 MiB |
| 16 TiB with 10 million extents: attach and first lookup | 51 ms | 1 s |
| The same index, 354 MiB when loaded, under a budget of 32 MiB | 31 MiB, 0.93 page reads per lookup | works |

## Adding and draining disks

`make bench-rebalance` runs 24 machines with 4 disks each, at a tenth of the reference bandwidth and with 160 MiB on each disk.
Four gateways serve 4,800 requests per second of 4 to 16 KiB, 75% writes, open loop. The p99 covers only the time in which data
moves. The drained and the failed disk are both in an active journal lane. Fill is read with empty journals, which would
otherwise be a tenth of these small disks' data. The cluster ran at `nice -15` on 18 or 32 cores of an AMD EPYC VM with a load average
of 72 to 107. It needs that many: on 6 cores, the last row's p99 is 60 ms.

| Change | Moved / share; target 1.1 | Fill error; target 5% | Read p99, ms | Write p99, ms; target 10 |
|---|---|---|---|---|
| None | | 3.7% | 3.7 | 4.4 |
| One more disk | 0.98, 0.98, 0.98 | 2.7, 3.0, 3.2% | 4.5, 4.1, 4.4 | 4.7, 4.2, 4.6 |
| One more machine | 0.99, 0.98, 0.98 | 1.8, 2.4, 2.3% | 4.5, 4.2, 5.4 | 4.5, 4.2, 5.9 |
| One disk is drained | | | 5.5 | 7.2 |
| One is drained while another fails | | | 7.9, 6.3, 6.4, 6.4, 7.4 | **15.6, 10.5**, 9.0, 9.0, **11.0: missed in 3 of 5** |

The failed disk was repaired before the drain ended in every run. The slow writes fall in the first second, when the rebuild
and the evacuation of the journals run together; its p99 is 12 to 25 ms.

## Metadata at full size

Each ran at `nice -15` on 6 or 7 cores of a 32-core AMD EPYC VM with a load average of 50 to 110, on tmpfs.

`make bench-catalog` loads the catalog of one disk with 16 million fragments from a 563 MB checkpoint in 4.3, 4.1 and 4.6 s. It
takes 29.6 bytes of heap per fragment (budget 32), and the process peaks at 722 MiB. The disks of one node load on one thread,
so 12 such disks would take about 50 s.

`make bench-control-plane BENCH_OPTIONS="--machines N"` starts N nodes with 12 disks each, and three etcd members, all on those cores.

| | 2,400 disks | 12,000 disks |
|---|---|---|
| Ranges | 960,000 | 4,800,000 |
| Building and storing the first map | 3.8 s | 45 s |
| A new leader loads it | 1.1, 1.2, 1.1 s | 7.3, 8.1, 8.0 s |
| From the leader's death to the first answer | 3.3, 3.3, 3.2 s | 9.6, 10.6, 10.2 s |
| From a gateway's start to its journal | 0.6, 0.6, 0.6 s | 5.3, 5.1, 6.2 s |
| Peak memory of the leader; target 4 GB | 139 MiB | 594 MiB |
| Of a gateway with one thread | 175 MiB | 527 MiB |
| Of an etcd member | 207 MiB | 808 MiB |

## Stalls and failover

`make bench-stalls` runs 12 machines with one disk each, so that every node and disk is in every journal lane and every
chunk. Disks are throttled to 250 MB/s and links to 10 Gb/s. Two gateways serve 1,000 requests per second, open loop, to
4 volumes: 60% writes, 4 to 64 KiB, and 2% of 1 MiB. Here each fault lasted 8 s (`--fault-seconds 8`), and the 3 s after it count too.

The cluster ran at `nice -15` on 7 cores of a 32-core AMD EPYC VM with a load average of 28 to 90, with the disks on tmpfs. The
last column is from `StallTest`, where computation takes no time and bandwidth is unlimited.

| Fault | Longest request in each of three runs; target 100 ms | Simulated |
|---|---|---|
| None | 8, 14, 7 ms | |
| A node is killed | 9, 9, 12 ms | 2.4 ms |
| A node is paused | 18, 13, 14 ms | 3.9 ms |
| The leading controller is killed | 31, 8, 39 ms | 2.4 ms |
| The leading controller is paused | 13, 8, 15 ms | 2.5 ms |
| A disk hangs | 10, 13, 50 ms | 3.8 ms |
| A disk takes 1 s per request | 8, 13, 49 ms | |

In the last runs of the two disk faults, the benchmark's own sleeping thread woke up 22 ms late, against at most 8 ms in the others.

| Fault of the gateway that serves all 4 volumes | Until each has answered a read and a write | Target |
|---|---|---|
| Killed and started again | 3.5, 3.5, 3.5 s | 5 s |
| Killed; the client moves to the other gateway | 7.5, 7.3, 7.3 s | 10 s |
| Paused; the client moves to the other gateway | 7.4, 7.3, 7.2 s | 10 s |

A takeover waits 3.15 s for the old lease. Another gateway starts it after 4 s of silence.

## Encryption

`make bench-encryption BENCH_OPTIONS="--seconds 4"` runs 16 nodes on tmpfs, 4 gateways and the client on 14 cores, with NBD on
TCP and `cluster.encryption = "always"` standing in for separate machines. The three modes alternate, each on a fresh cluster
that is 10% full. These figures are from a 32-core AMD EPYC VM that other work kept busy, with the benchmark at nice -15, so the
runs vary by up to a factor of two. The last column is the median CPU time of gateways and nodes, in the three modes.

| Workload | No TLS | Internal TLS | Internal and NBD TLS | CPU us per request |
|---|---|---|---|---|
| 4 KiB random reads, 8 x depth 32, IOPS | 203,000, 209,000, 194,000 | 155,000, 158,000, 87,000 | 108,000, 75,000, 124,000 | 29 / 44 / 55 |
| 4 KiB random writes, 8 x depth 32, IOPS | 126,000, 127,000, 83,000 | 72,000, 81,000, 56,000 | 65,000, 44,000, 84,000 | 47 / 80 / 84 |
| 4 KiB read at depth 1, mean ms | 0.36, 0.33, 0.40 | 0.46, 0.51, 0.49 | 0.72, 0.46, 0.41 | 308 / 442 / 413 |
| 4 KiB write at depth 1, mean ms | 0.43, 0.46, 0.45 | 0.66, 0.54, 0.70 | 0.97, 0.77, 0.55 | 1,034 / 1,402 / 1,469 |
| 1 MiB sequential reads, MB/s | 3,930, 4,170, 3,450 | 2,220, 2,200, 1,710 | 1,480, 1,530, 1,220 | 1,518 / 3,024 / 3,589 |
| 1 MiB sequential writes, MB/s | 1,850, 2,260, 1,550 | 1,160, 1,180, 870 | 960, 840, 870 | 3,011 / 5,654 / 6,598 |

Internal TLS takes 1.4 to 2 times the CPU time per request. Here both ends of every connection share the 14 cores, so peak
throughput falls by 24% to 44% in the median. For large requests the cipher is most of it: OpenSSL 3.0 runs AES-128-GCM at
2.0 GB/s on one of these cores, and each byte is encrypted and decrypted once per hop. Rebuilds were not measured with TLS.

## Snapshots and clones

`make bench-snapshots BENCH_OPTIONS="--disk-mib 1024 --seconds 8"` runs 16 nodes and 4 gateways on tmpfs, unthrottled. The
volume is 2 GiB and full, and its load is 4 KiB random requests at depth 32 with 70% writes. The host was a 32-core AMD EPYC
VM. The benchmark had 10 cores, which it shared with other work at a load average of 30 to 165, so rates vary widely. Run 4
has `--snapshots 100 --snapshot-interval 0.1`; the others take 20 snapshots, one a second. Times include starting the command.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Snapshot under load, median and longest; target 1 s | 0.18, 0.23 s | 0.18, **3.6 s** | 0.18, 0.36 s | 0.08, 0.20 s |
| Clone under load, median and longest; target 1 s | 0.05, 0.07 s | 0.05, **13.5 s** | 0.05, 0.09 s | 0.04, 0.06 s |
| Client p99 without snapshots, and while they are taken | 5.4, 9.0 ms | 5.9, 13.3 ms | 15.6, 10.8 ms | 17.4, 8.5 ms |
| Random reads per second without snapshots, and with all | 55,500, 49,600 | 54,900, 53,500 | 12,600, 26,000 | 29,700, 46,000 |
| Raw space of 200 new clones | 0.0 MiB | 0.0 MiB | 0.0 MiB | 0.0 MiB |
| Boot storm: time and throughput | 13.6 s, 988 MB/s | 12.1 s, 1,109 MB/s | 18.5 s, 727 MB/s | 15.3 s, 880 MB/s |
| Boot storm: p99 at 400 requests in flight | 58 ms | 49 ms | 70 ms | 62 ms |

The host ran out of memory during the snapshots of run 2, and stalled. In the boot storm, 200 clones, 50 on each gateway, go
through the same first 64 MiB at once, with 5% writes, and every read is checked.
