# The client path

All figures are from 32-core AMD EPYC VMs, with 16 nodes on tmpfs and 14 cores for the daemons and the client. "Separate
host" means a VM that ran nothing else but shared its hardware with other tenants. "Loaded host" had a load average of 27
to 70. Runs lasted 1.3 to 3 s, so a difference below 15% means nothing. The final results are in
[performance-0.1.0.md](../measurements/performance-0.1.0.md).

## Roofline

Estimates, for copies at about 4 GB/s per core (cold caches) and about 20 us for a loopback message with its wake-up,
both ends together.

| Request | Bytes and messages | CPU | On 14 cores |
|---|---|---|---|
| 4 KiB write, GC at 2.4x | 6 KiB to the journal, 14 KiB to chunks, 10 KiB read by GC; about 130 KiB copied; 24 messages per batch of 32 | 33 + 15 us | 290,000 IOPS |
| 4 KiB read | 6 copies; 2 messages per 2 reads | 6 + 20 us | 540,000 IOPS |
| 1 MiB write | 2 copies for NBD, 1.5 x 4 for coding, sockets and the disk; 50 messages per 4 MiB | 2.3 ms | 6,400 MB/s |
| 1 MiB read | 5 copies and a checksum | 1.5 ms | 9,800 MB/s |

The measured costs were about twice these at first: 104, 56, 5,200 and 2,900 us. After the second round they are 111,
45, 3,200 and 1,800 us. The first two include 27 and 14 us of a load generator that now polls, and needs about 4.

## What the profile showed

Waking another process was the largest item everywhere: 11 to 24% of a gateway, and 14 to 21% of a node. Below it the
profile is flat. No function of ours has more than 8%, and the largest are index lookups, which miss the cache.

## Changes

One run each on the separate host, with 768 MiB disks, four gateway processes and a second cluster on other cores. The
changes in one row were measured together, and the first two rows also share a build, but act on different workloads.
The run before the first two rows was disturbed by other tenants, so they are overstated.

| Change | Workload | Before | After |
|---|---|---|---|
| A small journal batch waits until none is in flight | 4 KiB writes on fresh volumes, node CPU | 87 us | 49 us |
| Large writes share a chunk; nodes do not copy aligned fragments | 1 MiB writes, node CPU | 5.3 ms | 4.2 ms |
| No BBR; 1 MiB send buffers on unix sockets | 1 MiB writes | 1,134 MB/s | 1,589 MB/s |
| Huge pages, and freed pages kept for 2 s | 4 KiB writes with GC, gateway CPU | 70 us | 51 us |
| Read-ahead (against `baseline`, three runs) | 64 KiB sequential reads at depth 1 | 166 MB/s | 375 MB/s |

- **Batches.** Four batches in flight cut the load into small batches, each of which cost 12 slices. A timer would have
  added delay and interrupts. The rule has none: a second batch is sealed early only at 128 KiB. It costs little latency,
  because a node writes one commit at a time anyway.
- **Shared chunks.** Waiting whenever any chunk is in flight would serialize a client at depth 2. So a group waits only
  behind 4 MiB in flight. At depth 8 and 1 MiB that settles into two full chunks.
- **Huge pages.** Page faults and `madvise` were an eighth of the gateway's profile. The row above used mimalloc's own
  option, which would take hugetlb pages from guests. The arena that replaced it removed the faults from the profile,
  but gave only 45 to 41 us on the loaded host.
- **Read-ahead** caches parts of chunks, not volume addresses, so there is nothing to invalidate.
- **Threads** gain nothing over as many processes. They give one NBD address. Sharing one journal between threads was
  not built, since reference counts and all volume state would need locks. The default is one thread, because each costs
  up to 256 MiB of memtables, a copy of the placement map and three lanes, and one serves 50 times a machine's mean load.
  On the loaded host four threads read 126,000 IOPS twice, and four processes 184,000 and 161,000. The threads were
  evenly loaded, but waited for a core as long as they ran. Autogroup scheduling was suspected, but it is off on that
  host, so the cause is unknown. The benchmarks use processes by default.

## What did not help

| Attempt | Result |
|---|---|
| Eight gateways instead of four | Batches halve. 4 KiB reads fell from 154,000 to 144,000 IOPS, and the Zipf load from 126,000 to 90,000. 1 MiB reads and writes gained 44% and 24%. |
| Polling for 60 us before sleeping | Reads at depth 1 fell from 0.24 to 0.19 ms and peak reads rose by a quarter, but not with eight gateways. A write at depth 1 took 1.6 ms of CPU instead of 0.9. It is the switch `cluster.busy_poll_us`. |
| `SCHED_BATCH` for nodes (loaded host) | A quarter less node CPU, but 40% fewer IOPS. |

## Second round

A profile of 4 KiB reads had 61% of a gateway in the kernel, and 24% in waking nodes and the client. `operator new` was
our top function on both sides. Counters showed that 1 MiB writes still got one chunk each: a saturated gateway takes
them from the socket one at a time, so 4 MiB were never in flight.

Each row is the same build with and without one change, alternately, on a separate host, with 768 or 512 MiB disks and
runs of 1.5 s. The host's speed drifted by 20% between runs, so only costs per request and large differences count.

| Change | Measure | Without | With | Verdict |
|---|---|---|---|---|
| Queued large writes start together | Node CPU per 1 MiB write, us | 1,938, 2,201, 2,025 | 1,509, 1,422, 1,439 | 28% less |
| | 1 MiB writes per second | 2,703, 2,726, 2,445 | 2,437, 2,634, 2,692 | No gain: the gateway is the limit |
| Two kernel threads copy large messages | 1 MiB reads per second | 3,623, 3,625, 4,039 | 4,085, 3,997, 5,141 | 10 to 27% more, for 4 to 21% more gateway CPU per request |
| | 1 MiB writes per second | 2,175, 2,170, 2,240 | 2,154, 2,193, 2,502 | Within the noise, for 21 to 30% more gateway CPU |
| LIFO cache of freed blocks | 4 KiB reads, 1,000 IOPS | 250, 290, 266 | 311, 292, 320 | Likely 10%. Other variants with the cache had 269 to 317 |
| GFNI kernel | 1 MiB writes per second | 2,671, 2,677, 2,397 | 2,437, 2,634, 2,692 | No gain: encoding waits for memory |
| `cluster.busy_poll_us = 1000`, pinned | Writes at depth 1, IOPS | 2,281, 3,010, 2,400 | 5,070, 4,127, 4,594 | 1.8 times, for 2.1 times the CPU per write |
| | Reads at depth 1, IOPS | 3,592, 3,902, 3,273 | 6,768, 6,629, 5,735 | 1.8 times |
| | 4 KiB writes, 1,000 IOPS | 101, 117, 100 | 135, 115, 115 | About 15%, for 1.7 times the node CPU |
| `--pin`, one core for each gateway | 4 KiB reads, 1,000 IOPS | 279, 263, 231 | 250, 306, 218 | No gain |

These have single runs on the loaded host or only a profile behind them, so no gain is claimed for them:

| Change | Evidence |
|---|---|
| Little buffering ahead of a large payload | `memmove` was 7% of a gateway in 1 MiB reads. It stayed until the fragments were 512 KiB. |
| Interpolated search in an index page | The search was 7% of a gateway in aged 4 KiB reads. |
| Prefetching Clay's operands | The coupling steps were 12% of a gateway in 1 MiB writes. |
| At most 256 KiB of carry-forward in flight | With 100 volumes a gateway paused for 5 to 10 ms to apply carried indexes, 12 times in 2.5 s. Afterwards no such pause exceeded 3 ms. |
| No scan of a disk's queue | The scans were 19% of a node in a rebuild. |
| Small background chunks share a loop iteration; a disk in memory copies 512 KiB per iteration | Flushes were limited to one chunk per two iterations, and a node's iterations took up to 13 ms. |

- **Polling** now happens only while the mean idle period is under half of the limit, and stops for a while when the loop
  loses its core. It stays off, because IOPS per core matter more than latency that already meets its target. With 14
  polling gateways on 32 cores the fleet load collapsed to a p99 of 1.5 to 3 s, against 32 to 59 ms without it.
- **Pinning** looked like a gain of 35% in the first single runs, which repetition did not confirm. It also confines the
  copy threads to their gateway's core.
- **GFNI** first computed wrong parity, which `strew_load` reported as wrong reads before the commit. clang 19 scales the
  8-bit displacement of a broadcast operand of `vgf2p8affineqb` wrongly. The matrix is now forced into a register.
- **jemalloc**, preloaded, was within the noise of mimalloc in two runs.

## Third round

A gateway that serves 4 KiB requests spends 47% of its time in the kernel, and 11% in waking nodes. So the lever is still
the number of requests per message.

**Extra polls.** Before a gateway sends or seals a batch, it handles input that has arrived meanwhile, up to
`gateway.extra_polls` times per iteration. The kernel flags such input in shared memory, so an idle loop makes no extra
system call.

Three runs of each configuration on a separate host, in turn, with 640 MiB disks, 6 s of aging and 1.5 s per row. That is
less than GC's steady state. The cost of the client's own copies drifted by 40% between runs, and the rows of 1 MiB follow
that drift, so they show no effect of the first three configurations.

| Gateways, client threads, nodes | 4 KiB writes, 1,000 IOPS | 4 KiB reads, 1,000 IOPS | Read at depth 1, us | 1 MiB writes, GB/s | 1 MiB reads, GB/s |
|---|---|---|---|---|---|
| 4, 4, TCP, no extra polls | 95, 101, 128 | 287, 264, 269 | 202, 178, 187 | 2.3, 3.0, 3.1 | 4.7, 5.7, 6.0 |
| 4, 4, TCP | 105, 104, 105 | 335, 315, 281 | 190, 178, 216 | 2.4, 2.6, 3.0 | 4.5, 4.0, 6.0 |
| 4, 3, unix | 109, 110, 126 | 326, 383, 374 | 148, 168, 172 | 2.5, 3.0, 2.8 | 4.1, 5.5, 4.2 |
| 6, 3, unix | 118, 112, 98 | 276, 308, 318 | 155, 185, 164 | 2.5, 3.1, 3.0 | 4.1, 4.9, 5.2 |
| 8, 3, TCP | 125, 127, 104 | 268, 228, 217 | 173, 161, 179 | 3.4, 2.9, 2.7 | 5.9, 5.0, 4.7 |
| 8, 3, unix | 113, 116, 128 | 267, 248, 265 | 152, 148, 144 | 3.5, 3.4, 3.2 | 5.5, 5.4, 5.5 |

| Change | Its own gain | Verdict |
|---|---|---|
| Extra polls | Reads: median 17% more, with 12.6 instead of 14.6 us in the gateway. Writes and one busy volume (98, 90, 113 against 97, 92, 102 thousand IOPS): within the noise. On the loaded host 1 MiB reads lost 5 to 8% in two comparisons of medians, with overlapping ranges. | Kept |
| 16 extra polls instead of 4, or extra polls in nodes (loaded host) | Within the noise | Dropped |
| Unix sockets to the nodes | With 8 gateways, reads take 18.7 + 17.4 instead of 22.1 + 20.7 us of gateway and node. With 4 gateways and one client thread fewer, 19% more reads. Nothing for 1 MiB. | `local.node_transport`, for benchmarks. Across machines there is nothing to gain, so the product does not switch by itself. |
| Both, on the fleet load | Mean 4.7 to 6.9 instead of 8.6 to 10.4 ms; p99 48 to 98 instead of 61 to 90 ms | The tail has another cause, which was not found |
| At least 1.5 ms between journal batches (100,000 IOPS, 400 volumes, loaded host) | The same gateway CPU, 7% less node CPU, p99 52 instead of 43 ms | Dropped |
| ThinLTO (loaded host, medians of seven alternate runs of 1 s) | Gateway CPU within 1%, node CPU 5% less. 4 to 9% more IOPS, well within the range of the runs | Not enabled: the tests would run other code than the product, or link much longer |

Only eight gateways help large writes, and they halve the batches of small reads, so four stay the default.

## A disk failure under the fleet load

With fast disks and links, the processor limits a rebuild, and no scheduler saw that. Repair fills the nodes' loops,
flushes slow down behind it, the journal fills, and writes wait for seconds. `RepairPacer` slows a node's repair while
its timer is late, but not below `node.min_repair_bandwidth`. The default of 128 MiB/s is what P6 needs with 8 TB disks.
On 16 nodes it still is 2 GB/s, or several cores, so the stall remains at 300,000 IOPS.

| Load, single runs | Floor | p99 during the rebuild |
|---|---|---|
| 80,000 IOPS on 14 loaded cores | 128 MiB/s | 229 ms |
| 60,000 IOPS there, with the two changes to the node above | 32 MiB/s | 17 ms |
| 200,000 IOPS on a separate host | 16 MiB/s | 19 ms |
| 300,000 IOPS there | 128 MiB/s | 8.7 and 11.5 s |
| The same, in four layouts | 16 or 32 MiB/s | 0.2, 1.4, 8.7 and 13.6 s |

Sending flushes in the client class once the journal is 69% full did not shorten the stall (3.5 s at 100,000 IOPS on the
loaded host), and was dropped.

A different stall hits a small cluster that fails right after peak random writes. GC keeps about a tenth free, the rebuild of
one disk in 16 takes 6%, and writes wait 0.2 to 2.7 s for space. Repair now waits for GC instead
([garbage collection](garbage-collection.md#a-rebuild-on-a-small-cluster)).

## Open

- With 1,000 connections nothing batches on the NBD side, and a gateway thread saturates at about 30,000 IOPS. Below that
  rate its journal batches shrink until the loop is full anyway, so no core is ever spare for a burst of flushes. A
  minimum interval between batches did not free those cores in the third round.
- Evacuating a journal flushes all of it at once, at the moment when repair starts.
- Random writes are limited by the gateway loops, which also encode, flush and collect. Encoding on another thread needs
  buffers that can cross threads.
- Volumes take turns among threads without regard to their load, so a skewed load saturates one thread first.
- Multishot receive, zero-copy sends and larger paced pieces were not tried.

## The side-by-side runs

The table in [performance](../measurements/performance-0.1.0.md#client-path) is the second of two runs, three hours apart on one VM. The first had older code,
a busier host and better figures:

| Medians | Vitastor, first / second | `baseline` | Strew | x Vitastor |
|---|---|---|---|---|
| 4 KiB writes, 1,000 IOPS | 7.9 / 6.7 | 67 / 42 | 95 / 63 | 12.1 / 9.4 |
| 4 KiB reads, 1,000 IOPS | 123 / 98 | 225 / 130 | 277 / 201 | 2.3 / 2.1 |
| Sequential writes, GB/s | 2.26 / 1.86 | 2.20 / 1.50 | 3.74 / 2.41 | 1.65 / 1.3 |
| Sequential reads, GB/s | 4.32 / 3.49 | 2.75 / 2.88 | 7.11 / 4.83 | 1.65 / 1.4 |

The first guess was a regression from the admission limits or GC's pacing. But the unchanged `baseline` and the load generator had slowed
as much. bd6ce46 and d86af86 then ran alternately with `--disk-mib 768 --seconds 4`:

| | bd6ce46 | d86af86 |
|---|---|---|
| 4 KiB writes, 1,000 IOPS | 68, 67, 69 | 69, 67, 74 |
| 4 KiB reads, 1,000 IOPS | 207, 190, 194 | 223, 204, 214 |
| Sequential writes, GB/s | 2.37, 2.32, 2.23 | 2.23, 2.22, 2.31 |
| Sequential reads, GB/s | 5.15, 4.98, 4.91 | 4.72, 4.66, 5.14 |
| Longest request while aging, ms | 146, 740, 327 | 116, 38, 40 |

So the host explains the drop. Sequential requests may have lost about 5%, with overlapping ranges.

The benchmarks use TCP to the nodes by default. Unix sockets give more small reads, but neither the peers nor a real cluster can use them.
