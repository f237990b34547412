# A node with full catalogs

`make bench-catalog` runs a real node on sparse files with real catalogs of 16 million fragments, and no payloads. The runs
below have 3 disks on tmpfs, on a 32-core VM with a load average of 40 to 70. Each is a single run, so only large differences count.

## Stalls of the main thread

CPU time of one loop iteration in ms, p99.9 and maximum. All but the last column leave out iterations under 10 us.

| Work, on all disks at once | Before | In steps | Also with mimalloc and one preallocation | Final |
|---|---|---|---|---|
| Start | 25, 45 | 0.17, 0.24 | 0.20, 0.39 | 0.38, 0.38 |
| Listing 600 ranges | 11, 13 | 0.33, 0.50 | 0.24, 0.36 | 0.16, 0.26 |
| Measuring and digesting all ranges | 0.8, 1.7 | 0.16, 1.3 | 0.20, 1.1 | 0.13, 0.78 |
| A sweep's scan | 0.4, 4.2 | 0.15, 0.26 | 0.22, 0.48 | 0.21, 0.69 |
| Dropping 2 million fragments each | 39, 40 | 0.35, 67 | 0.48, 1.1 | 0.47, 1.0 |
| 1.8 million deletes each, with checkpoints | 24, 92 | 1.0, 75 | 0.91, 1.4 | 0.60, 1.6 |

Smaller steps alone would not do: every disk and request that yields resumes in the same iteration, so their steps add up.
One lock per node now admits one step per iteration. Scans on the bulk threads were not built, because those have a lower
priority and would hold the index's mutex against client reads.

The stalls of 70 ms ended with two changes that were not measured apart. The benchmark had used glibc's allocator and not
the product's, and each checkpoint had preallocated gigabytes again, with the file locked.

## Start and memory

Three catalogs took 15.6 s on the main thread, and 3.9 to 13 s on bulk threads, which yield to the machine's other load. One
takes 3.1 to 3.4 CPU seconds. So 12 on 8 idle threads should take about 7 s, which was not measured.

Counting resident memory and not heap bytes showed 59 bytes per fragment after a start, against 29 in use. A checkpoint filled
each page of the index, so the log's first record for a page split it, and the sort of the extents took 8 bytes per fragment
in growing vectors. Pages are now loaded to 240 of 256 entries and the sort takes 4 bytes, which together give 35. The main
thread frees pages that a bulk thread allocated, so those threads now collect their heaps. After a fifth of the fragments
were deleted within 75 s, the process still held 41 bytes per original fragment, and had peaked at 54. That remains open.

## Missed deletes and sweep

A gateway gave up on a delete after 3 s. All its changing volumes then published records every 10 s, and every node scanned all
its catalogs for them, for up to 5% of its time. Hourly records kept those scans running without any fault.

| Where missed deletes could be kept | |
|---|---|
| On the leader, or durably on peers | Not built. It needs a new protocol, only to cover a gateway's crash, after which the new owners' records are swept anyway. |
| In the gateway's queue for the disk | Chosen. An entry takes 16 bytes, and a disk now replies only when the deletes are durable. |

The node applied 5.4 million deletes, an hour of 500 per second and disk, in 43 to 64 s. That projects to 3 to 4 minutes for 12 disks.

A record is now routine unless it is an owner's first or follows a dropped delete. The leader stores it under its predecessor's
cursor, so only a full sweep pulls it. Scans take 1% of the time, and a full sweep repeats after ten times its own length.

## Sweep by rotation

That left a full sweep at each restart of a node and each leader change, in which every node pulled every live set, and every gateway scanned every index.
A crashed gateway's garbage waited behind it, for many hours by estimate.

| Option | |
|---|---|
| The leader keeps a cursor per disk | Not built. A leader change loses it too. |
| **A record is urgent for 2 hours, and a restart pulls only those** | Chosen. It needs no state. |
| A full sweep some time after the start | Not built. It only delays the cost. |
| **A rotation by volume ID, 4 MiB per 10 minutes, from a random start** | Chosen. It does not depend on the term. By calculation, a turn takes 5.5 days at the reference size, and the leader sends 1.4 MB/s. |

Gateways keep their last records, and send them to a new leader at 8 KiB/s. Routine scans are 1 ms per extent apart, which is 3 days for a fragmented TiB. The removal of a disk
counted its queued deletes as missed, which made every changing volume publish an urgent record; it no longer does.

The first version left the term out of the rotation's pages. After a recovery of the control state, nodes rejected them as older, and seed 7201 leaked space.

## Twelve catalogs

[The manual](../../docs/performance.md#metadata-at-full-size) has the one run. **Wrong guess:** 7 s for the start. Four of the 8 threads load two catalogs each, so four disks opened after
7 to 8 s and the others after 12 to 13 s, at 4.6 CPU seconds each on the busy machine. Spreading the work evenly over the threads was not tried. Nor were the long iterations attributed.

An earlier run dropped 2 million fragments from each disk at once, and exceeded the benchmark's timeout of 60 s. It now drops 200,000, which took 9 s.

A node's whole share of a rebuild has not run. `make bench-node BENCH_OPTIONS="--full-catalogs 12 --chunks-per-range 3333"` is meant for it, and was tried only with 1 and 150.
