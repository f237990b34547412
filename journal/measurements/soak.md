# The soak

The question was whether memory, descriptors and space stay flat for an hour under faults. Restarts hide leaks, so
`tests/system/test_soak.py` never restarts 10 nodes, 2 controllers and a gateway, and samples those after each cycle of faults.

## Growth of an idle controller

A follower grew by 49 KiB per minute, or about 170 bytes per poll of etcd. The first guess was another leak in the thread that
each poll starts, and a thread pool was nearly written. A program of ten lines showed the cause instead:

| Threads started, each returning a string to the main thread | 0 | 10,000 | 20,000 | 30,000 | 80,000 |
|---|---|---|---|---|---|
| Resident KiB, mimalloc alone | 328 | 332 | 340 | 348 | |
| With the block cache | 360 | 2,700 | 5,236 | 6,308 | 6,244 |

The main thread's cache keeps the blocks that other threads allocated, in sizes that it never asks for, until it holds its 4 MiB.
That is bounded, but a controller has 17 such threads and gains nothing from the cache. Only nodes and gateways now enable it.

An idle follower then confirmed the bound: it stopped at 8.6 MiB after 85 minutes. An idle gateway grows by 19 KiB per minute for
the same reason. In a build without the cache, neither grew in 5 minutes.

## The first run failed

It had 71 cycles, on a host with a load average of 90 to 150. Every read was right, and space, descriptors, threads and allocated
bytes passed. Two series of resident memory did not. Medians of each quarter, in MiB:

| Series | 1 | 2 | 3 | 4 | Cause |
|---|---|---|---|---|---|
| controller1 | 5.1 | 13.1 | 16.8 | 16.7 | It first led late in the first quarter, and its caches then filled. |
| node4 | 51 | 60 | 70 | 70 | Probably noise: one node varies from 32 to 138 MiB with its last burst, at 13 MiB allocated. |
| All 10 nodes, which passes | 591 | 701 | 716 | 692 | |

Besides the change to the cache, the test changed in three ways, with the same bounds:

- Each controller leads once before the first sample.
- The controllers are compared by rank, because the leader has 20 more descriptors and leadership moves.
- The nodes' resident memory is judged as a sum and a maximum. That is weaker than one check per node. Allocated bytes,
  descriptors and threads are still judged per node.

The first replacement dropped the smaller controller's resident memory, so the failed run's samples would have passed it. A
review noticed that, and the series is back.

A second review replayed those samples without the time before the first term, and they then pass. So the warm-up probably hides a
bounded growth like that of the caches.

## Later runs

The second run, at d86af86, ended after 29 minutes because its etcd was killed from outside ([bugs](../bugs/bugs.md)). Until then the
leader had 2.7 to 2.8 MiB allocated, against 6.9 to 8.1 MiB with the cache. The gateway's resident memory stepped from 221 to
253 MiB, which is one segment of its heap, as it had in the first run. The test fails if that step comes in the second half.

The third run, at 49005b6, had only 35 minutes (43 cycles), and passed. No run of the full hour has passed yet.

| Medians of each quarter, MiB | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Used space | 2,297 | 2,703 | 2,773 | 2,760 |
| Resident: all 10 nodes | 603 | 788 | 781 | 847 |
| Resident: the gateway | 189 | 253 | 253 | 253 |
| Resident: the larger controller | 13.4 | 12.8 | 12.5 | 12.9 |
| Resident: the smaller controller, at 2.1 MiB allocated | 5.9 | 8.2 | 9.7 | 10.6 |

The last series still rises, probably towards that of the larger controller as leadership alternates.

## Resident memory per node again

The check is per node again. At 6748abb, the full hour had 63 cycles and 3.7 million requests. Every read was right, and space, descriptors, threads, the gateway and the controllers passed. **The run failed** on 13 series:

| Medians of each quarter, MB | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Allocated by node0's main thread; all 10 nodes are alike | 5.8 | 7.8 | 9.5 | 10.7 |
| Resident, node8; node2 and node5 also failed | 158 | 178 | 208 | 210 |

A census of one node's heaps found 12.3 of 18.4 MB in the threads' block caches, and nearly all of the growth of 4 minutes. A node now empties them every 20 s.

The resident memory is mostly the pool of large buffers. It never returned a slab, and a slab kept its size class, so each class stayed at its own peak, up to 256 MiB in all.

With the emptied caches, a run of 34 minutes had 2.0 to 2.9 MB allocated per node, which passes. It failed on the resident memory of 9 nodes, and on one step of 32 MiB in the gateway's. No full hour has passed.

## Idle slabs are returned

Each second, a node now frees the slabs that were unused for a whole second, and returns their memory down to its initial 16 MiB per disk.
It also sorts the free blocks by address, since a light load would otherwise keep one slab for each of its blocks.
The cost is that a burst beyond the initial part takes page faults again. Its effect on a rebuild's time was not measured. `BufferPoolTest` has the tests.

A run of 20 minutes had 21 cycles, at a load average of about 50. All series of the nodes and the gateway passed:

| Medians of each quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Resident MB, node0; all 10 nodes are alike | 53 | 58 | 57 | 59 |
| Resident MB, the gateway | 333 | 333 | 333 | 333 |
| Resident MB, the smaller controller | 10.9 | 12.8 | 19.7 | 18.6 |
| Descriptors, the smaller controller | 53 | 53 | 63 | 64 |

**The run failed** on the last two series. Both rose in one step in cycle 12, and stayed below those of the larger controller.

## Two caches in 0.3.0

A run of 45 minutes at b0c0ed43 failed on the smaller controller. After 31 of its 43 cycles, it would also have failed on the gateway.

| Series, MB | Course | Cause |
|---|---|---|
| Allocated by the gateway | From 20 to 87 in steps of 10.7, and back with each new journal | Each step came with 1,984 hits of the block cache, which is one temporary clone. The cache kept the blocks of deleted clones up to its limit. It now frees those that only the departing volume has read. |
| Resident, the smaller controller | 21, 54, 61 and 75 by quarter | d82c1799 had enabled the allocator's block cache in controllers again. The heap had dozens of segments with about 0.6 MB resident, probably those of ended threads that a cached block kept alive. |

Resident MB of the larger controller after each of the first cycles:

| Variant | 1 | 2 | 3 | 4 | 7 | 14 |
|---|---|---|---|---|---|---|
| b0c0ed43 | 28 | 44 | 41 | 49 | 63 | 73 |
| The caches are emptied every 20 s, as in a node | 24 | 30 | 41 | 49 | 53 | |
| No cache, which was chosen | 18 | 23 | 25 | 26 | 29 | 35 |

## The full hour of 0.3.0

On the release's sources, the hour had 63 cycles and 3.6 million requests, beside the full test suite. Every read was right, and the space of the deleted volumes was freed. **The run failed** on two series:

| Medians of each quarter, MB | 1 | 2 | 3 | 4 | Limit |
|---|---|---|---|---|---|
| Allocated by the gateway | 22.4 | 26.7 | 29.8 | 31.6 | 30.5 |
| Resident, the larger controller, at 10 to 11 MB allocated | 31.3 | 34.4 | 36.9 | 42.3 | 39.9 |
| Allocated by node0, which passes | 2.8 | 3.3 | 4.0 | 4.3 | 4.7 |

The gateway's growth slows, but has not ended. The allocator's block cache can explain at most 4 MiB of it. No census of the heap was taken.
A run with both cache fixes that was stopped after 47 cycles had the same course: 20.3, 25.0, 28.3 and 29.5 MB. So no full hour has passed yet.
