# Probes ride on appends, and what else a sparse request costs

## Problem

At 190 requests per second and gateway, a request of the cloud load took 11.32 small RPCs, against a target of 11, and about 700 us of the gateway's CPU.

## The RPCs

| Per request in `RequestCostTest` | Before | After | Bound |
|---|---|---|---|
| Appends | 9.74 | 9.75 | 9 for the 75% of writes, and 0.68 for the markers of those with 128 and 256 KiB |
| Confirmations of reads | 1.2 | 1.2 | 5 for each read |
| Probes of the two unused lanes | 0.25 | 0.03 | |
| Probes of the active lane | 0.13 | 0 | |
| Sum, measured | 11.32 | 10.98 | |

The three rows of renewals are computed from their rates. Only their sum was measured: 1.58 and 1.23. Neither change reaches 11 alone.

- **Unused lanes are probed every 5 s** while all lanes are healthy. An idle gateway then sends 29 renewals per second instead of 72.
- **An append carries the probe** if one leaves in the last 50 ms of the interval. Unless all 12 have succeeded by its end, the probe is sent as before, so every failure is still found by a plain renewal.
- Coding 128 KiB 3+9 would also reach 11, for 12 KB more per request. It [stays rejected](low-rate-batches.md).

**A wrong guess:** that a stale view of an unused lane is harmless. When all nodes crashed, the journal switched to such a lane, which looked perfect, and began to flush while nodes were still down.
`RestartOfAllDisksReconcilesNoIntactRange` failed with 20 of 20 seeds. A failed probe now also marks that disk, or that machine, in the lanes that were skipped.

## The CPU: measured, and not improved

`bench.cloud_load --gateways 4 --volumes 100 --iops-per-machine 54 --open-percent 4 --live-percent 15 --aging-passes 0.05`, on 4 cores of an overloaded host, before the change above:
644 us on the main thread and 60 us on the other, 4.7 context switches, 12.3 packets and 120 KB of disk writes per request.

| Share of the gateway's samples | |
|---|---|
| Kernel | 52%. Of that, 12 points are in unlocking, presumably at the wake-up of the receivers, which loopback charges to the sender, and 10 in context switches. |
| Strew | 36%, with no function above 1.5% |
| The cipher of TLS | 4% |

The loop already submits all sends of a batch in one system call. The cost is about 55 us for each of the 12 packets and their replies, and the profile offers nothing to remove but messages.
Sector padding stays too: 4 KiB of inline data and its header take two sectors on each disk. Only a code would make that one, and then 45% of the writes would wait for the slowest disk.

## The evacuation of a lane

One simulated gateway with 25 volumes took the cloud load with uniform addresses, and a disk of its first lane failed. Latencies are of the requests up to 64 KiB, about 45 in each quarter second, with one seed.

| Links; disks, MB/s | Maximum in the second before, ms | In the quarter second of the evacuation: p90; maximum | Flushed |
|---|---|---|---|
| 1,250; 250 | 1.6 | 3.3; 7.5 | 22 MiB |
| 312; 62 | 3.0 | 3.4; 8.3 | 21 MiB |

So the evacuation is visible, and stayed under 10 ms. Nothing was changed. That is far less than a full journal, and the simulator has no processor time, so the run does not show that a full one is harmless.
