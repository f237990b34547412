# Where the time of the main job goes

## The question for separate machines

On one host, 14 machines share a processor, and 4 gateways batch what 1,600 would not. What limits a rebuild on 200 machines with 2,400 disks, 1,600 real gateways
and 40,000 volumes: the start, the processor, the links, the busiest sender, or the coordination? At which load does that cluster break? The smallest cluster that
answers is the full one. A cluster of 14 nodes checked the scripts first.

## Method

88c12dd with the `activity` log line, and [`bench.multi_host`](../../docs/benchmarks.md#separate-machines). 243 AMD EPYC VMs with 1,152 cores: 200 nodes of 4 cores (the two
with a failing disk had 8), 40 gateway hosts and 3 controllers of 8 cores. TLS everywhere, 3 etcd members on disks, the nodes' 12 disks on tmpfs, and the full map of 960,000 ranges.
Every node was sampled 20 times a second. The VMs are joined by tunnels that use their own cores, a bare round trip takes 3 ms or more, and processors differ by up to 2.
So these runs judge neither 10 ms nor the real rate. Each figure is one run.

**It is full size in machines, disks, ranges and volumes, and not in three things:**

- The dead disk held 10.2 GB instead of 8 TB, since a VM has no more room. Fixed times therefore weigh 16 times as much in run A as in a rebuild of 88 s.
- The load came through 320 gateways, on 1,600 of the 41,680 volumes, and 80 further gateways read the data that was being rebuilt. 1,680 gateways did not survive their fill (below).
- The rebuilds ran beside 6,000 and 60,000 IOPS. The full 300,000 ran without a rebuild.

## The table

| | A: links of 25 MB/s, disks of 5 MB/s, 6,000 IOPS | B: unthrottled, 60,000 IOPS |
|---|---|---|
| **Fault until no range is degraded** | **14.9 s** | **10.3 s** |
| **The limit** | **5.6 s**: 2.75 x 10.16 GB over 200 links, without the clients' bytes | **at most 3.9 s**: the same bytes at the 35.5 MB/s that the mean machine moved until 90% of the bytes. The tunnels' own limit was not measured. |
| Time over the limit | 2.7 | at least 2.6 |
| The leader knows of the failure | 0.10 s | 0.07 s |
| A machine has its first task: half; 90%; last | 0.54; 0.59; 0.81 s | 0.46; 0.50; 0.55 s |
| It has read its last source for others | 10.9; 12.2; 13.0 s | 8.4; 8.9; 9.0 s |
| It has stored its last fragment | 12.5; 13.7; 14.9 s | 7.8; 9.1; 10.3 s |
| **Share of the bytes stored** | **5.2; 8.8; 14.9 s** | **3.0; 5.0; 10.3 s** |
| Until 90% of the machines, as receivers | Own link's window full 63%, waiting for senders 25%, finished 12%, listing, decoding or writing 1% | 50%, 32%, 18%, 0% |
| The same, as senders | Sending without a backlog 52%, own window full 22%, waiting for requests 18%, only on disks 8% | 46%, 17%, 36%, 0% |
| The same, computing | 0.48 of 4 cores; 0.33 threads wait for a core; with the tunnels the VM is 30% busy | 0.61; 0.48; 42% |
| The same, sending | 12.2 MB/s, or 49% of the link | 19.0 MB/s |
| The same, on disk | Busy 33% of the time | 0% |
| Until 90% of the bytes | Own window full 91%; 18.9 MB/s, or 76% of the link; disks busy 50% | 85%; 35.5 MB/s |
| Bytes read per byte | 3.16 | 3.21 |
| Busiest receiver; busiest sender, over the mean | 1.06; 1.14 | 1.10; 1.17 |
| Reads before the fault: median; p99 | 4.9; 28 ms | 7.3; 24 ms |
| Reads during the rebuild | 13; 37 ms, and 411 ms in the worst second of a host | 8.1; 33 ms, and 242 ms |
| Writes before the fault | 6.4; 15 ms | 14; 36 ms |
| Writes during the rebuild | 20; 45 ms, and 332 ms | 17; 45 ms, and 557 ms |

A latency is that of the median second of the median host. No request failed, and no read was wrong. A final read of every block was right on 36 hosts. On the other 4 it had not
ended after 45 s, and had found nothing wrong. A few machines were already avoided as slow, which explains the reads above 2.75.

## Why the last ones were last

**Slower machines, for which all others waited.** The last tenth of the bytes took 41% and 52% of the time. The usual quantiles of machines hide that: half of the machines
finished late, because nearly each had one or two ranges with a fragment on one of the same few senders, and a Clay repair needs all 11 survivors.

| At 90% of the bytes | Queued replies | Its bytes over the mean | It sent, MB/s | Stolen processor time |
|---|---|---|---|---|
| A: the mean machine | 10 | 1 | 18.9 | 5% |
| A: the first | 478 | 0.97 | 10.3 | 48% |
| A: the second | 409 | 0.93 | 9.8 | 43% |
| A: the third to fifth | 169 to 258 | 1.01 to 1.10 | 15 to 17 | 32 to 39% |
| B: the mean machine | 9 | 1 | 35.3 | 4% |
| B: the first three | 480 to 561 | 0.94 to 1.01 | 14 to 25 | 27 to 45% |

They had no more work, and no fault. They were half as fast, and the detector names only a machine that is three times as slow. The busiest sender's 1.14, which was the
expected cause of the tail, did not matter beside them. Their queues stood out from the second second on. [Slow senders](../design/slow-senders.md) is the change that followed.

The rest of A's 9.3 s over the limit: 0.5 s until the first task, 0.8 s for the reads above 2.75, and about 2 s because the links were 76% busy, at the smallest window.
The processor was never the limit of the mean machine.

## Pushing it until it broke

| Load | Result | Cause |
|---|---|---|
| 300,000 IOPS of 4 to 16 KiB through 320 gateways, for 10 s | All were served. Reads 17 ms, p99 51 ms; writes 41 ms, p99 102 ms; 8.6 s in the worst second of one host | Not profiled. The gateway hosts were 43% busy. |
| Creating 40,000 volumes | 170 a second beside 1,680 gateways, and 240 beside 80. The leader's thread was saturated. | Half of the first: each reply about one volume listed all gateways. |
| 40,000 guests attach | 50 s, with the leader's thread at 0.95 | Afterwards, about 40% of it copied sweep records for the nodes. The stand-ins of `bench.control_plane` had shown less. |
| 1,600 gateways write their first chunks at once | Most writes failed for minutes, in both attempts | 40 gateways of 820 MB exceeded a host's 32 GB, although each had allocated 100 MB; the rest was huge pages. The tunnels also dropped most attempts to open the 320,000 connections. The first attempt also had 4 GB of writes in flight per host, which was a mistake of the benchmark. |
| All 1,680 gateways are killed, and return within about 8 s | The 28 that returned first were given 1,600 journals, 57 each. Only 35 went to their own gateway. | A mass absence waited for returning gateways only at the start of a leader's term. |
| The leader is saturated while hosts swap | Gateways that were alive were taken over | Not separated from the hosts' lack of memory. |
| All writes go to ranges on two machines | Both were avoided as slow, and then caught up at 27 MB/s | Their links. The benchmark's fill is now paced. |

## One host, after encryption at rest

3b314fff with the sampler, on an idle 32-core EPYC VM without AVX-512. Three runs of each profile: the first with `--breakdown`, the second under `perf`.

| | `full-rate` | `quarter-rate` |
|---|---|---|
| Projected, s | 329, 335, 354 | 142, 136, 153 |
| The first run's transfer; its limit, by the links | 1.91 s; 0.51 s | 3.29 s; 2.04 s |
| First task: half; 90%; last | 0.02; 0.03; 0.03 s | 0.02; 0.03; 0.03 s |
| Last fragment stored | 1.82; 1.86; 1.89 s | 2.85; 3.08; 3.24 s |
| Share of the bytes stored | 1.02; 1.71; 1.89 s | 1.50; 2.67; 3.24 s |
| Receivers, until 90% of the bytes | Waiting for senders 75%, own window full 23% | **Own window full 97%** |
| Links | 370 of 1,250 MB/s, with windows of 8 MiB, never paced | 224 of 312 MB/s, **paced 89% of the time** |
| Computing | 1.6 cores per node; the host is 85% busy | 1.4 cores; 76% |
| Disks busy | 41% | 53% |
| Nodes' CPU seconds per GB read, clients included | 4.5 to 5.0 | 6.7 to 7.1 |
| Reads: median; worst second's p99, ms | 3.3 to 4.6; 14 to 18 | 2.9 to 3.3; 10 to 12 |
| Writes | 5.8 to 7.4; 21 to 27 | 5.2 to 6.0; 20.5 |
| Largest shares of all 32 cores | Idle 20%, GMAC 8%, the kernel's copies 13%, wake-ups and switches 6%, decode 5%, `memmove` 2%, CRC 2% | Idle 21%, wake-ups and switches 10%, the kernel's copies 7%, GMAC 5%, decode 2% |

Neither has a tail worth moving: the last tenth of the bytes takes 10% and 18% of the time.

- **`full-rate` is busy.** The passes over bytes take 30 of the 80 busy points, and no other symbol takes 1. The rest is the work per piece, per disk read and per client request, so only fewer and larger operations can halve it.
- **`quarter-rate` waits for its own schedulers.** The pacer does engage, which [was in doubt](first-gains-of-0.3.0.md). But the links move 72% of their rate, where it aims at 93% with the clients' bytes, and the median read is
  still 3 ms. Its smaller pieces also cost half as much again per byte, and one thread per node waits for a core although a quarter of the host is idle. Whether the pacer's capacity is too low, or late threads lose their slots, was not separated.

### Beside 0.2.0

7c6b2bf alternated with f58c9f2, which had this release's scripts, on one such VM. Runs are in order, and every answer was right.

| | f58c9f2 | 7c6b2bf |
|---|---|---|
| Time that the VM waited for its host, s | 8, 8, 10 | 19, 5, 184 |
| `full-rate`, projected, s | 376, 382, 399 | 342, 334, 477 |
| Its worst second's p99 of reads; writes, ms | 13; 19, 12; 18, 12; 18 | 21; 32, 13; 18, 38; 48 |
| `bench.single_node --cores 8 --seconds 6 --baseline-seconds 2 --iops 1000 --unthrottled`, GB/s | 1.85, 1.92, 1.90 | 2.21, 2.40, 2.21 |
| Its CPU s/GB | 3.15, 3.17, 3.14 | 2.62, 2.52, 2.59 |
| Its append p99, ms | 13.2, 15.3, 13.3 | 5.9, 5.3, 5.8 |

### After the cheaper GMAC and larger batches

51fcdf03 alternated with f58c9f2 on another such VM, without the sampler. Runs are in order, and every answer was right. [By stage](rebuild-latency-by-stage.md) has where a request's time goes in `quarter-rate`.

| | f58c9f2 | 51fcdf03 |
|---|---|---|
| Time that the VM waited for its host, s | 65, 18, 14 | 10, 8, 18 |
| `full-rate`, projected, s | 446, 422, 416 | 322, 331, 347 |
| Its transfer over the links' limit of 0.51 s | 5.1, 4.8, 4.7 | 3.7, 3.8, 4.0 |
| Cores of the nodes; idle cores | 18.0 to 19.9; 6.3 to 7.4 | 20.6 to 20.8; 5.8 to 6.5 |
| GB read per CPU second of the nodes | 0.19 | 0.22 to 0.23 |
| Median read; write, ms | 5.2; 10.8, 2.5; 6.0, 3.3; 7.3 | 3.6; 6.9, 4.6; 8.4, 4.1; 7.6 |
| Worst second's p99 of reads; writes, ms | 38; 55, 12; 18, 18; 26 | **37; 52, 44; 64, 23; 32** |
| `node --unthrottled`, GB/s | 1.94, 1.85, 1.84 | 2.73, 2.98, 2.62 |
| Its CPU s/GB | 3.03, 3.20, 3.21 | 2.30, 2.14, 2.35 |
| Its append p99, ms | 2.7, 24.8, 18.7 | 6.4, 5.9, 6.6 |

The median time is 0.78 of 0.2.0's, after 0.90 above. [The estimates](../design/repair-processor-cost.md) from a busy host, 260 s and 3.1 GB/s, were too hopeful. **The median p99 is twice that of 0.2.0.** The changes were not timed one by one.
Larger batches keep a bulk thread busy for longer, and single runs with forced batches of 4 and 7 chunks had p99s of 19 to 41 ms for reads, so they are the first suspect. Reads that wait for a due batch, and the pacer's higher estimate, are the others. [The cause](../design/yielding-bulk-threads.md) was that requests waited for the time slices of bulk threads.

## Mistakes

The runs took 530 core-hours, of which the table needed about 120. The scripts had been checked with one gateway host and 14 nodes, which showed neither the memory of a gateway
with 200 nodes nor the leader's rate. A cluster of 200 one-core nodes and two gateway hosts would have shown both.
