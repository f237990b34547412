# Scheduling background work on disks and links

## Problem

A disk and each direction of a link are FIFOs that know nothing of traffic classes. One 512 KiB fragment occupies a
25 MB/s disk for 21 ms and a 125 MB/s link for 4 ms. Client p99 must stay under 10 ms while repair uses over 70% of the
links, and no bandwidth may be configured.

## The link model

The link figures come from the model in `tests/unit/rpc/link_pacing_test.cc`, run with 24 machines instead of 8. It is
the real framing, pacing and throttle code in simulated time, with no disks and no processor cost. Each reader keeps 48
fragment reads in progress, and an unthrottled gateway sends 1,000 reads of 4 KiB. Each figure is one run with one seed.
A cell is link use and client p99. A setting is target delay / pieces per window.

| 125 MB/s links | All to all | 23 readers, 1 source | 1 reader, 23 sources |
|---|---|---|---|
| No pacing | 94%, 220 ms | 100%, 773 ms | 100%, 198 ms |
| Ingress 4 ms / 5, egress practically unlimited | 83%, 10.7 ms | 100%, 30.2 ms | 100%, 3.6 ms |
| **Ingress 4 ms / 5, egress 3 ms / 3** | 87%, 2.7 ms | 100%, 3.0 ms | 100%, 3.6 ms |
| Both 2 ms / 4 | 85%, 2.0 ms | 100%, 2.1 ms | 100%, 1.8 ms |
| Both 3 ms / 6 | 89%, 2.7 ms | 100%, 2.9 ms | 100%, 2.7 ms |
| Both 4 ms / 8 | 89%, 3.2 ms | 100%, 3.9 ms | 100%, 3.7 ms |

Grants alone do not meet the target: the windows of all receivers collect in the queue of whichever source is busiest.
Among the rest, the chosen setting has the largest pieces for its latency. The model does not charge for a piece, but a
real process pays three wake-ups for each. The shorter delays also leave less room for scheduling noise.

The table predates three changes:

| All to all | 5 MB/s | 125 MB/s | 1,250 MB/s |
|---|---|---|---|
| Transfers take turns | 70%, 25 ms | 87%, 2.7 ms | 91%, 2.3 ms |
| Oldest transfer first | 72%, 27 ms | 85%, 2.8 ms | not run |
| And windows of at least 320 KiB in, 256 KiB out | 87%, 46 ms | 85%, 3.0 ms | 95%, 2.2 ms |
| **And that minimum limited to 75 ms of the measured rate** | 84%, 48 ms | 84%, 2.9 ms | not run |

The minimum window costs latency on slow links, where no setting with pieces of 32 KiB reaches 10 ms. Without
the limit it would be half a second per queue at 625 KB/s, close to the timeouts of handshakes and fences. With it,
1 MB/s links give 63% and 135 ms.

## Where to pace

| Option | Outcome |
|---|---|
| Repair reads each piece with its own RPC | Not built. The window would have to cover the source's disk time too, and all of it can arrive in one burst. It does nothing for fragments that gateways push. |
| Staged fragment writes in the node protocol | Not built. It needs staging state and expiry in every node, and a second mechanism for reads. |
| **Grants in the RPC transport** | One mechanism for both directions, with no change to handlers. A payload is offered only when it is in memory, so a piece's latency is network time alone. |

The first design released an egress piece when `send` returned. A socket accepts megabytes before the link has sent
them, so that measures nothing, and each piece is now acknowledged. A piece that is overdue gives back its share of the
window, or one paused peer would stop all background transfers of a machine.

## How to size the window

| Option | Outcome |
|---|---|
| Fixed rate or window | Needs the bandwidth. [rebuild-speed.md](rebuild-speed.md) measures it, and [rebuild-roofline.md](../measurements/rebuild-roofline.md) has today's settings. |
| Shrink on each slow piece | Not built. On a busy host, scheduling delay looks like queueing. |
| **Served rate x (base latency + target delay)** | In the model of `scheduler_test.cc`, background work alone gets over 90% of a disk from 100 KB/s to 2 GB/s, and at 25 MB/s no client read takes 2.5 ms. |

Two wrong guesses, both found by those tests:

- The formula was expected to grow by itself. On a disk with 10 ms of base latency it stayed at 13% of the bandwidth,
  because whole pieces left more of the window unused than the formula added. The window now also grows whenever the
  measured queue is under half of the target, and pieces are sized from the target delay alone.
- The lowest latency seen was taken as the base latency. When background work started under client overload, that
  included the clients' queue, and scrub took 46% of the disk. Now only a probe with little client work beside it
  establishes a base latency, and clients keep over 90%.

Under overload, the floors are credit: repair earns 0.6 bytes for each more urgent byte served while it waits, and may
spend them even when the window is full. It keeps over 33% against clients and flush together.

## On real processes

These ran on a 32-core host shared with builds, at a load average of 45 to 82. They give no usable latency figure,
and they predate the 75 ms limit.

`bench.rebuild` with 16 machines x 12 disks, 1/100 of the reference bandwidth, 200 IOPS and about 64 MiB lost. The link
roofline is 2.7 s.

| Version | Transfer, two failures | Projected |
|---|---|---|
| Transfers take turns | 5.17 s, 5.12 s | 493 s, 480 s |
| Oldest transfer first | 5.46 s, 5.06 s | 521 s, 505 s |
| And minimum windows | 4.65 s, 4.62 s | 443 s, 423 s |

The guess behind oldest-first was that chunks finishing together left the link idle while the next ones were read from
disk. It gained nothing here. It stays because it completes, and frees, each payload sooner.

With 193 MiB lost, one failure took 11.7 s against a roofline of 8.1 s, which is 69% and projects to 371 s. The two sizes
together suggest about 1 s of fixed cost per rebuild. The busiest source sent 1.11 times the mean.

One RPC connection on loopback, one core at each end, three runs of 1 s:

| Response | Depth | Result |
|---|---|---|
| 4 KiB | 128 | 417,000 to 722,000 calls/s |
| 4 KiB | 1 | 8,700 to 35,700 calls/s |
| 512 KiB, not paced | 32 | 725 to 791 MB/s |
| 512 KiB, paced | 32 | 884 to 1,087 MB/s |

## Open

- The `latency` profile on a quiet host, and under `tc`.
- With 64 machines on 2.5 MB/s links, most tasks of a rebuild, those of empty ranges too, were still running after 5 s.
  Fences and handshakes wait in the link queues, but the cause has not been established.
- A link has one base latency for all peers, which assumes one data center.
