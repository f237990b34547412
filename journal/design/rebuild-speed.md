# Rebuild time and client latency

## Problem

The Reed-Solomon roofline is 256 s, and the target is 360 s with client p99 under 10 ms. On `latency`, the clients' own
journal and flush traffic takes about a tenth of each incoming link, so repair must use about 80% of what is left.

This file covers the first tuning; [rebuild-roofline.md](../measurements/rebuild-roofline.md) continues it and has today's settings.
All figures are for Reed-Solomon, and each is **one run**. Differences of a few percent, or of 1 ms of p99, are within
the noise. There are three sources:

- **Idle host:** real processes on a 32-core VM that ran nothing else.
- **Busy host:** the same, at a load average of 25 to 90. Its latency figures are useless, and its times are upper bounds.
- **Model:** `experiments/rebuild/`, the real roles and throttle in simulated time, without processor cost. It loses
  384 MiB, so its fixed costs weigh 10 times more than in the benchmark. "Middle" projects the middle half of the bytes.

## The fill

An even fill that fits in memory leaves 128 MiB on a disk, and the projection multiplies the fixed costs, about 0.17 s,
by 700. Temporary gateways with `--benchmark-disks` now write only into the victim's ranges, and hand the volumes to the
ordinary gateways, whose own flushes go everywhere. Enlarging the victim instead would have changed its placement.

## Where the time went

The first run on the idle host projected 382 s. A trace of the loopback counters showed a short tail and a steady 80% use
of the incoming links, so the limit was in the pacing, not in the plan. A setting is target delay / pieces per window.

| Model, `latency` | Projected | Middle | Read p99 | Write p99 |
|---|---|---|---|---|
| Ingress 4 ms / 5, egress 3 ms / 3, 24 MiB of reads in flight (the start) | 382 s | 343 s | 5.4 ms | 7.0 ms |
| Only 48 MiB in flight | 401 s | 354 s | 5.3 | 6.6 |
| Only egress 6 ms / 6 | 353 s | 327 s | 7.3 | 8.1 |
| Egress 6 ms / 6, ingress 4 ms / 8 | 335 s | 303 s | 7.5 | 7.9 |
| The same with 48 MiB | 348 s | 308 s | 7.1 | 7.8 |
| With 48 MiB and ingress 6 ms / 12 | 374 s | 300 s | 7.7 | 8.5 |
| With 48 MiB and one 32 KiB piece per disk instead of two of 16 KiB | 351 s | 312 s | 7.0 | 8.3 |
| Egress 5 ms / 6, ingress 4 ms / 8 | 339 s | 306 s | 6.7 | 7.6 |
| Egress 4 ms / 6, ingress 3 ms / 6 | 344 s | 321 s | 6.0 | 7.3 |

A sender holds its permit until the acknowledgement, which includes the receiver's queue. With two windows of about the
same size, one of them was always full somewhere while a link was idle. The egress window is now the larger one. Smaller
pieces keep more of them in flight for the same delay.

| Idle host, `latency` with 2 GiB lost | Projected | Read p99 | Write p99 | Worst second |
|---|---|---|---|---|
| Egress 5 ms / 6, ingress 4 ms / 8, no BBR, background encodes take turns | 331 s | 9.5 ms | 13.6 ms | 16.9 ms |
| And the allocator keeps freed pages | 324 s | 8.1 | 10.0 | 16.1 |
| And, instead of the next row, one 32 KiB piece per disk | 328 s | 7.4 | 9.5 | 10.0 |
| **And egress 4 ms / 6, ingress 3 ms / 6** | 338 s | 7.4 | 9.7 | 23.6 |

The last row was chosen because the model confirms its gain in latency, which it does not for the disk pieces. The turns
of background encodes were not measured by themselves.

## Fixed rate against latency feedback

The fixed rate is `RepairSettings::max_read_bytes_per_second` with all windows off, so whole fragments enter the queues.
The feedback rows have egress 5 ms / 6 and ingress 4 ms / 8.

| Model | Projected | Read p99 | Write p99 |
|---|---|---|---|
| No control | 398 s | 86 ms | 103 ms |
| Fixed at 90 MB/s, 72% of the link | 389 s | 57 | 67 |
| Fixed at 40 MB/s | 837 s | 15 | 22 |
| **Feedback** | 339 s | 6.7 | 7.6 |
| Feedback, limited to 60 MB/s | 565 s | 6.2 | 6.7 |
| Doubled bandwidths, still fixed at 90 MB/s | 751 s | 7.7 | 10.0 |
| Doubled bandwidths, **feedback** | 332 s | 6.2 | 6.9 |

A rate bounds the mean, but clients wait behind single fragments, which take 21 ms on a disk. No fixed rate meets either
target, and none follows the hardware. The limit stays as a setting of the library, off by default.

## Kernel-shaped links

The first run under `tc` took 3.45 times the roofline (busy host, 1/40 of the bandwidth). The host's default congestion
control was BBR, which paces each of a node's 23 connections at its past share of the link. With CUBIC and the new
windows, the idle host gave 1.35 times the roofline at 1/10. The two runs differ in more than BBR, so its part is not
known exactly. Client p99 was 12.8 ms for reads and 18.4 ms for writes, and up to 18 ms before the fault as well.

## Slow links

The suspicion was that fences of empty ranges wait behind data. The trace of `spread` does not show that: the first read
starts after 0.2 s, and the links then run at a steady 83%. The loss is fixed: 0.9 s until the first fragments have been
read from 1 MB/s disks, and 3 s for the tail, in which each target writes its last fragments. With 100 MB lost that
doubles the time, and with 4 GB it adds a tenth. With 1.9 GiB lost, the projection was 400 s before the changes (busy
host) and 380 s after (idle host).

| Model, 48 x 12 at 1/250 | Projected | Middle |
|---|---|---|
| **Windows of at least 320 KiB in and 448 KiB out, 24 MiB in flight** | 360 s | 311 s |
| At least 448 KiB and 768 KiB | 375 s | 317 s |
| Pieces of 16 KiB | 366 s | 315 s |
| 12 MiB in flight | 401 s | 354 s |
| 64 MiB in flight | 361 s | 309 s |

`literal` with a silent disk and 1.9 GiB lost took 63 s to detect and 281 s to rebuild (busy host). It read 8.88 bytes
per lost byte, with 2,398 failed reads. The cause was their timeout of 60 s ([rebuild-roofline.md](../measurements/rebuild-roofline.md)).
Clients saw no error, and no other disk was failed, but 24 were suspect for a moment.

## Overload

Clients keep 128 requests of 4 MiB in flight, at 1/50 of the bandwidth, on the busy host. They overwrite a quarter of the
lost chunks before those are rebuilt, and only the written bytes count as lost.

| 768 MiB on the disk; each row adds to the last | Projected | Clients |
|---|---|---|
| A floor of 0.6 bytes per client byte | 1,393 s | 583 MB/s |
| 4 times the reads in flight while the floor is in use, a task window of 16 MiB, today's link windows | 1,305 s | 541 MB/s |
| A large client request earns its full credit, beyond the limit of 8 windows | 1,229 s | 521 MB/s |
| **A floor of 1.2** | 885 s | 450 MB/s |

The first guess was the reads in flight: each crosses the network four times (request, offer, grant, data) behind the
clients' queues. That gained little. A floor earns credit only while a piece waits at that resource, and a read waits at
a disk and two links in turn, so a nominal 37% gave 23%. The target is met by 2%, which is less than the noise. In a run
with 512 MiB, health also stayed `degraded` for 14 s after the last range was repaired, and later runs showed the reason:
gateways still had writes with fewer than 12 fragments.

## Not solved at that point

- Unthrottled, nodes read 0.52 GB per processor second (busy host, a rebuild of 1.4 s), and 0.15 GB on `latency`. There,
  a profile has about 30% in wake-ups and context switches, and under 20% in copies, checksums and decoding.
- The only runs of the final settings with 4 GB lost were on a VM whose CPUs waited 346 s and 621 s for the hypervisor,
  against 4 to 48 s in earlier runs. `latency` projected 471 s with a p99 of 23 and 31 ms, and `spread` 376 s, without its
  final verification. That the contention explains all of the difference is not confirmed.
- On `wide` with 1 GiB lost, a machine's share is 2 fragments, and the busiest receives 1.46 times the mean.

## Wrong guesses

- More reads in flight were expected to hide slow disks. They only lengthened the tail.
- The first run on the idle host had a p99 of 94 ms, and as much before the fault. It was that VM's first use of its
  memory: later runs did not show it, nor did a first run after the memory had been written once.
- Scaling all delays and bandwidths by 4 was meant to give clean figures on the busy host. Stalls of 500 ms remained.
