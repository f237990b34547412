# Placement and the repair plan

## Problem

A failed disk must be rebuilt by all other disks. No disk may take more than twice its fair share, and since machine
links are the bottleneck, the rebuild lasts as long as the busiest machine works. At 200 x 12 a fair share is two ranges
of an 8 TB disk, or three fragments of a 4 GiB one. Chance cannot balance so few items.

## Survey

These pages were read in the excerpts or abstracts that a search returned, not as full papers.

- **Parity declustering.** Holland and Gibson ([ASPLOS 1992](http://pdl.cmu.edu/PDL-FTP/Declustering/ASPLOS.abstract.shtml))
  spread stripes over more disks than a stripe is wide, with layouts from balanced block designs. Each survivor does less
  of a rebuild, so the rebuild is shorter or disturbs clients less. A block design needs a fixed set of equal disks.
- **dRAID.** [OpenZFS 2.1](https://github.com/openzfs/zfs/releases/tag/zfs-2.1.0) integrates distributed spares into
  RAID-Z, so that a rebuild has many targets as well as many sources. Strew's spare is the free space of every disk.
- **Consistent hashing with a load bound.**
  [HAProxy](https://git01.mediatek.com/plugins/gitiles/haproxy/+/4f88c636097bf5f7651c790700a8bf3fb82e5f67) walks the ring
  until it finds a server under a multiple of its weighted share. The answer depends on the loads at that moment, so a
  storage system that does this must store it.
- **Multiple probes.** [arXiv:1505.00062](http://arxiver.lazybrains.com/author/654788) looks each key up several times,
  and reaches a peak load of 1 + e times the mean with 1 + 1/e lookups.
- **CRUSH.** Ceph computes placement pseudorandomly. Its
  [balancer](https://docs.ceph.com/en/nautilus/rados/operations/balancer/) corrects the variance afterwards, and makes no
  adjustment while the cluster is degraded, so it does not balance a rebuild.
- **Copysets.** With random placement, a large cluster contains nearly every combination of servers, and some data is
  lost whenever enough fail together. Cidon et al. limit the combinations
  ([summary](http://hackingdistributed.com/2014/02/14/chainsets/)). That is the opposite of declustering; the third table
  gives the price of ours.

## Choice of targets

`experiments/placement/compare_placement.cc`: one failed disk, chunks at random positions, 48 points per disk, worst of 3
seeds. "Bounded load" is the product's planner. Ratios are the busiest over the fair share (at least one fragment).

| Cluster | Choice | Disk | Machine | Idle disks |
|---|---|---|---|---|
| 200 x 12, 8 TB, 4,800 ranges | ring successor | 52.5 | 8.33 | 2,295 |
| | hash probe | 4.51 | 1.66 | 349 |
| | **bounded load** | 1.47 | 1.01 | 0 |
| 200 x 12, 4 GiB | ring successor | 56.3 | 8.65 | 2,300 |
| | hash probe | 6.74 | 2.03 | 484 |
| | **bounded load** | 1.17 | 1.00 | 0 |
| 200 x 12, a share of 2 fragments | bounded load | 1.00 | 1.00 | 0 |
| 200 x 12, 4 GiB, weights 1 and 2 | bounded load | 1.32 | 1.00 | 0 |
| 24 x 12, 4 GiB, 576 ranges | bounded load | 1.26 | 1.01 | 0 |
| 1,000 x 12, 4 GiB (fewer fragments than disks) | bounded load | 1.00 | 1.10 | 3,815 |

The successor rule uses about as many targets as the failed disk had points. A fresh probe reaches all disks, but with
Poisson variance. The planner probes under a bound of exactly one share, and gives what does not fit to the least loaded
machine. A looser bound such as 1.5 shares was not built: it permits idle disks, and the busiest machine sets the time.

[rebuild-balance.md](rebuild-balance.md) adds a second pass for small clusters.

## Ranges per disk

Same program, 200 x 12, 8 TB. "Sources" is the busiest machine's part of the surviving fragments, over the mean.

| Ranges per disk | Busiest disk, hash probe | Busiest disk, bounded load | Ranges after splitting | Sources |
|---|---|---|---|---|
| 200 | 36.0 | 1.17 | 4,103 | 1.82 |
| 1,200 | 9.92 | 1.49 | 4,800 | 1.42 |
| 4,800 | 4.51 | 1.47 | 4,800 | 1.25 |
| 19,200 | 2.84 | 1.13 | 19,200 | 1.17 |

The share of 4,000 trials in which disks that fail at the same instant include 5 of one range of the initial map:

| Ranges per disk | Map | Fill of the disks | 12 disks fail | 24 | 48 |
|---|---|---|---|---|---|
| 200 | 40,000 | 0.975 to 1.005 | 0.00% | 0.17% | 7.9% |
| 1,200 | 240,000 | 0.998 to 1.002 | 0.00% | 1.2% | 37% |
| 4,800 | 960,000 | 0.999 to 1.000 | 0.05% | 4.4% | 83% |
| 19,200 | 3,840,000 | 1.000 | 0.33% | 16% | 99.9% |

Splitting on demand balances the targets at any map size, so it is the sources that need many ranges: splitting does not
change them. A task needs 8 of 11 survivors, which can absorb a ratio up to 11/8 = 1.375. So 1,200 ranges are too few for
200 machines, 4,800 suffice, and 19,200 only quadruple the chance of loss. The ratio depends on ranges per machine, so
smaller clusters get 24 per machine on each disk.

## Choice of sources

The first version left the choice to each node, by its own reads in progress. In a large cluster those counts are mostly
zero, and the choice is random. The controller now names the 3 survivors to spare, by the bytes asked of each machine so
far. On real processes (64 x 2, 2,500 KiB/s links, 100 MB lost, three failures each, both versions at once on a loaded host):

| Sources | Busiest sender / mean | Seconds (roofline 4.9) |
|---|---|---|
| chosen by the node | 1.28, 1.27, 1.32 | 11.2, 11.2, 10.7 |
| with advice | 1.15, 1.14, 1.18 | 10.9, 10.3, 10.6 |

The time hardly changed. In one more run, every task had started after 0.1 s, yet most were still running after 5 s,
including those of empty ranges. So at such low rates the limit is after dispatch; the cause has not been found.

## The controller at scale

`experiments/placement/measure_controller.cc` runs the real service on the simulator, against model nodes that have only a
125 MB/s receiving link. 4 GiB are lost. Wall times include the model nodes; they are from two runs on a loaded host.

| | 24 x 12 | 200 x 12 | 1,000 x 12 |
|---|---|---|---|
| Create, store and fetch the map (wall) | 0.05 s | 1.9 to 3.2 s | 28 to 30 s |
| A new leader loads it (wall) | 0.02 s | 0.6 to 0.9 s | 2.6 to 4.0 s |
| Failure to the first task (wall) | 0.02 s | 0.16 s | 0.47 to 0.88 s |
| Rebuild / roofline (simulated) | 11.59 / 11.45 s | 1.385 / 1.374 s | 0.313 / 0.275 s |
| Busiest sender / mean, if nodes follow the advice | 1.05 | 1.01 | 1.06 |
| Peak memory, with a gateway's map and the model of etcd | 23 MiB | 265 MiB | 1,213 MiB |

On real processes (`make bench-control-plane`, load average 50 to 150), the first map of 12,000 disks took 67 s to build and 35 s
to store. The builder waited for two cache misses per probe, one probe after another. Computing the first four probes of all 12
fragments together gives the same map in 4.9 s instead of 21.5 s, measured alone and side by side; three probes gave 6.5 s. Each page is
now also built while the previous one is committed. Both together took 103 s to 45 s, and 9.9 s to 3.8 s for 2,400 disks, in
single runs under different load. What remains is probably etcd's JSON gateway, at 30 ms for each of 1,172 pages.

A pass over the whole map finds a failed disk's ranges within these times, so there is no index from disks to ranges.

## Wrong guesses

- An upper bound alone does not balance the initial map. No disk exceeded its share by much, but the slack of all disks
  was missing from the few with the shortest arcs: 5.6% in a test with 4 disks per machine. Taking the least loaded of at
  least 3 probes brought that test within 3%.
- Never committing a move while a chunk is unrecoverable would let one interrupted write keep a cluster degraded. The
  commit is still held, but health relies on the write quorum: with at most 2 disks unreachable, such a chunk was never
  acknowledged.
- The cleanup of former homes first skipped every range that contains the disk. A disk that returned and became the
  target for another index of the same range kept its old fragment. The cluster simulation found it in 6% of seeds.
