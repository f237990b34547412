# Several latency threads in a node, without a hop

## Problem

With a gateway on each hypervisor, a client request costs 18 RPCs and hardly any of them are batched. At 3,000 IOPS per machine a node gets
39,600 appends, 9,900 renewals and 1,700 reads per second, on 1,600 connections. Its main thread served them all. It was 0.78 to 0.84 busy at half of
that load, and at 37,000 requests per second it reached 0.96 with a p99 of 26 ms. With repair beside 28,000 appends per second, the p99 was 33 ms.

## Roofline

The profile of the saturated thread was flat: 46% kernel, 39% own code with no function above 3%, 5% cipher, 4% copies and 2% checksums.
These are its shares of 14.5 us per request, when each loop iteration has about 100 requests and nothing sleeps:

| Part | us | Needed? |
|---|---|---|
| TCP send of the reply, with the peer's receive path on loopback | 2.4 | Yes |
| TCP receive | 1.9 | Yes |
| The write to tmpfs | 1.3 | A real device costs more |
| Cipher, checksums and one copy into sectors | 1.4 | Yes |
| io_uring, RPC, lanes, the emulated link: mostly cache misses in the state of 1,600 connections | 7.5 | In part |

So the floor is about 7 us, or 0.36 cores, for a thread that never sleeps. A thread that keeps up sleeps between most requests, and a sleep with its
wake-up costs 10 us or more in a VM. No tuning brings one thread under 0.6. Each hop between threads adds a wake-up, so a design should have none.

## Options

| Option | Hops per append | Result |
|---|---|---|
| Sockets on further threads, handlers on the main thread | 2 | Prototype: main thread 0.78 to 0.37 at half the load, and 60% more CPU in all. The main thread would be at 0.74 before repair. Rejected. |
| The same, with renewals answered from a shared fence table | 2 | Removes 19% of the hops. The fence would exist twice. Not built. |
| Each disk's lanes and catalog on one thread | 2, for all but 1 in N | A gateway's connection carries the lanes of any disk, so it cannot follow the disk. Not built. |
| **A mutex for each disk's lanes. The thread that finds the log idle writes the commit** | **0**, or 1 if it shares a commit | Chosen |

The chosen design is the group commit of LevelDB and InnoDB, with a coroutine as the leader. There is no second fence table: `recover`, appends and renewals
use the same lane under the same mutex, so the fence is visible everywhere when `recover` has set it. A follower on another thread is woken by one posted
function for each thread and commit (`SharedCounter`), and only when its own commit has finished.

The catalog stays on the main thread. The writer calls it to open and seal segments, which is once per 1/256 of the disk or per 5 s.
A thread asks the main thread for a disk once, and then checks its ID and incarnation in one atomic word.

Bulk threads cannot do this work: they run under `SCHED_BATCH`, with megabytes in an iteration. A lane request on a bulk connection therefore
goes to the main thread, or it could make a bulk thread the writer for everyone.

## Default

All but two of the node's cores, at most 8. It was half of them at first: on 8 cores, beside a repair on an idle VM, the busiest of 4 threads took 0.70 and 0.71 of a core, and that of 6 took 0.53 and 0.54.
Below 4 cores, and in a local cluster with fewer than 3 cores for each node, no thread is added and the same code runs on the main thread.

## Measurements

`bench.single_node --cores 8 --iops 3000`, on a host at load average 70 to 80, where only processor time means anything. One run of 3 s each.

| Clients alone | Main thread, cores | Busiest thread | us per request |
|---|---|---|---|
| One thread, saturated: it got 0.73 of a core | 0.73 | 0.73 | 14.5 |
| 4 latency threads | 0.04 | 0.33 | 26 |
| 4 latency threads, and a driver with 3 client threads | 0.04 | 0.41 | 33 |

A request costs more because the threads now sleep between requests, instead of finding 100 in the queue.

The benchmark's driver had the same limit, one thread for all clients, and so sent its requests in bursts. It now divides the gateways among up to 4 threads,
for every version that it measures.

A node without latency threads pays only for uncontended mutexes. On 2 cores at 500 IOPS, a request cost 46, 60 and 59 us before, and 53, 61, 52 and 54 us after.
That is within the noise of that host. Two more runs of the new version gave no figure, because their 64 MiB disks were too small: the journals fill them in both versions.

## What was left alone

| Idea | Why |
|---|---|
| Allocate and record fragments without the main thread | The main thread took 0.05 to 0.07 cores beside 0.37 GB/s of repair. |
| Fewer allocations and lookups per append | With 4 threads, the TCP send is 21% of the time, the receive 9%, sleeping 8%, the write 6%, mutexes 4% and the lane lookup 1%. No change in sight gains 3%, which that host could not have shown. |
| One system call less in a thread's mailbox | All of `eventfd_write` is 0.8%. |
| Pass the writer's role to the thread of the next slice | It would put a wake-up between two commits of a busy disk. |

## Open

- More threads lower each one's load, and raise the total.
- An append can wait for two commits, each behind the disk's window of 0.7 ms. Threads do not change that. A second open segment for each disk would.
- A writer that waits for a core delays that disk's appends on all threads. When other processes took 6 of the node's 8 cores, the median append took 1.3 s
  and the median renewal 0.15 s. With one thread, on the same host, both took 0.5 s.
