# The load generator

## Problem

One tool must measure latency at 300,000 IOPS over 1,000 volumes, on the machine that also runs the cluster, and prove
every read right under faults. fio's `verify` does neither across a crash nor with overlapping writes.

## Transport

| Option | Result |
|---|---|
| libnbd for everything | Not built. It makes separate system calls for each command's header and payload, and cannot batch. |
| Own handshake and transmission | Not built. URI parsing and negotiation are plumbing that libnbd already has. |
| libnbd negotiates, then the socket is taken over | Chosen. One `send` or `recv` carries all that is ready. |

Measured against 6 gateways over loopback TCP, with 1,000 volumes (Zipf 1.0), 4 KiB requests and 6 threads, on a
32-core VM that was busy with other work (load average 44), one run each:

| Offered load | Requests | Generator CPU | Per request |
|---|---|---|---|
| 300,000 IOPS, reads of unwritten blocks | 1,199,101 | 10.9 s | 9 us |
| 300,000 IOPS, 75% writes (the cluster fell behind) | 1,201,196 | 12.2 s | 10 us |
| 100,000 IOPS, 75% writes | 399,752 | 8.8 s | 22 us |

So 300,000 IOPS costs about three cores. The price is that only simple replies are exercised; the cluster tests cover
structured replies through libnbd and QEMU.

## Checking

| Option | Result |
|---|---|
| Never overlap requests to one block | Rejected: it serializes the hot blocks of a Zipf load and hides ordering bugs. |
| Record the history and search it afterwards | Rejected: memory grows with the run, and the error appears long after its cause. |
| Keep, per block, the versions that are still possible | Chosen. Versions are unique, so a pairwise comparison of intervals decides linearizability. A quiet block costs 4 bytes. |

A failed write was first going to count as ending when a later write is acknowledged. That is wrong: it would make a
legal read of the older value a violation, although the failed write may never have happened. It now only stops being
readable.

## Surprises

- The first run, against qemu-nbd on a tmpfs file, reported one torn block in 14,257 reads. qemu-nbd does not make a read
  atomic against a concurrent write. Tests that use it as a reference server run at depth 1.
- A test with an absurd rate hung. The loop that schedules due arrivals took longer than the interval that it covered, so
  each pass had more to do than the last and I/O starved. It now handles at most 4,096 arrivals between polls.
