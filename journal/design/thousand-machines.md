# The leader and the gateways at 1,000 machines

## Problem

1,000 machines have 12,000 disks, 4.8 million ranges, 8,000 gateways and 200,000 volumes. Several costs grew with the product of two of those.

| Cost | At 1,000 machines | Change |
|---|---|---|
| Each gateway sent a heartbeat and a poll of the view | 16,000 requests/s | The heartbeat carries the poll: 8,000. A gateway polls by itself if no heartbeat has brought a complete reply for 1.5 intervals. |
| Each busy volume was in a heartbeat three times a second: rates, traffic and usage | 600,000 entries/s | The interval grows with the gateways, so it is 60,000. A new connection, a failure, a wait of 0.5 s and a client flag are still sent at once. |
| The leader sent the disk table to each gateway | 5.3 GB, or 21 s at its rate for large replies | The map's relays pass it on. The leader sends it 32 times for each second in which gateways start. |
| Each node's pull copied every urgent sweep record as a message | 40% of the leader's thread after 40,000 attaches at 200 machines | Records stay encoded, and a page is their concatenation. |
| Sweep records beyond 4 GiB were dropped, lowest ID first | 69% of volumes never swept | See below. |
| Each gateway thread had a map with an index by version | About 95 bytes per range and thread | One map per process, without that index, and with 16-bit disk IDs where they fit: 50 bytes, or 240 MB. |
| Holders were planned after every commit, from all disks | 6% of the thread before any gateway had started | Only on a timer, unless a change of holders is in progress. |
| Each pass over the map checked the racks of every range, and each heartbeat those of three lanes | 4% of the thread for the lanes | Only after a change. |

The rates and sizes in the middle column are calculated, and the shares are from profiles.

## Sweep records

A node reads 4 MiB of records in 10 minutes, so it needs 23 days for the 13.7 GB of 1,000 full machines. The leader never has to hold more than nodes read before the
owners send again, which they now do every 2 hours also for an idle volume. So it keeps a window of consecutive volume IDs, and urgent records before routine ones.

| Option | Verdict |
|---|---|
| Drop the oldest record | After a change of leader all gateways send in the same order at the same time, so the same volumes would be last, and kept, every time. |
| A window that advances in order | A node outside the window jumps to its start, and reads 200 MB in 8 hours. It would meet the same starts in every cycle. |
| **A window from a random ID, every 8 hours** | Chosen. Each volume is met every 23 days on average, though without a bound. |
| Records in chunks that the catalog names | It would free 4 GiB of the leader, but nodes would need the chunk reader and the data key, and each record a commit. Not built. |

## Measurements

All are single runs on 4 cores of a host with a load average of 50 to 100, so they show little more than directions. The changes were not measured one by one.

| 200 machines, stand-ins with TLS | Before | After |
|---|---|---|
| The leader's thread, steady, in cores | 0.44, 0.41 | 0.37, 0.40, 0.41: no gain shown |
| The leader's peak memory after the first start | 581 MiB | 552, 372 MiB |
| A disk failure, until its last commit | 2.4 s | 4.3, 3.1 s |
| Disk table bytes of a first start: from the leader, from relays | 290 MB, 0 | 190 MB, 100 MB |
| A real idle gateway with that map | 285 MB | 220 MB |
| The same with 4 threads | 679 MB | 417 MB |

The last row of stand-ins is with a limit of 1 million direct entries, so that relays were used. The limit is now 4 million, which 200 machines stay below.
At 200 machines the interval of volume reports is only 2 s. The rest of a gateway's memory is mostly the heap that its threads touch in advance.

On an idle 32-core VM, `--machines 200 --phases steady-state stopped-leader power-loss --repeats 1 --seconds 5` ran alternately without and with them. One run with them ended by a race in the benchmark.

| | Without (1d540ab0) | With |
|---|---|---|
| The leader's thread, steady | 0.63, 0.49, 0.67 | 0.54, 0.47 |
| Change of leader, s | 4.0, 3.2, 4.0 | 3.8, 3.9 |
| Power loss, s | 22.1, 19.2, 23.1 | 19.8, 22.6 |

On 4 cores of a host with a load average of 100, the power loss at 200 machines did not end, in two runs with these changes and in a control run without them: 189 live
stand-ins were fenced there, and 1,554 of 1,600 had a journal after 120 s. Stand-ins that share starved cores miss their heartbeats, and a fenced one opens no other journal.

## The leader's thread

500 machines without TLS, on that host: the thread was at 0.66, with 3,700 gateway heartbeats and 1,000 of nodes a second. The kernel had 28% of the profile, and cache misses in
the allocator 13%. No handler had over 11%. So there was no algorithm left to fix, and the work that needs no state had to leave the thread.

| Change | Gain |
|---|---|
| Two latency threads serve the connections, as a node's do, and the block cache is on. Handlers stay on the main thread. | At 200 machines, 0.38 for 3,240 heartbeats a second became 0.27 for 3,740, together with the next two rows. The process went from 0.42 to 0.55 cores: each request now wakes two threads. |
| A hash index of the journals, one copy of each client report instead of two, and no further passes of the owner monitor while all gateways can write | About 5% of the earlier profile; not timed alone |
| An index from a volume to the gateways that report it | A request about one volume visited all 8,000 journals, and with a recorded client built two sets of their names. Not timed alone. |
| A request waits up to 0.4 s for a term that is loading | In a power loss at 500 machines, each stand-in process made 800,000 lookups, and the load of 177 MB took 46 s beside their refusals, against 13 s before them. The host was starved in both. |
| A report is current for the poll interval and 0.75 s | It was 1 s, which from 4,000 gateways on is less than the time between two reports. Found by reading. |
| A controller reads from the etcd member of its own machine first | A state of 2.1 GB is 2.8 GB of base64, or 22 s on a link of 1 Gb/s. Calculated. |
| Attaches and releases share the adoptions' batches. The first move of a burst no longer waits. | 25 calls of a gateway that starts or stops become about 2. Counted in a unit test only. |

**240 volumes a second were no lack of group commit**, which was the first guess. 3,000 creations over HTTPS cost the leader's thread 2.0 ms each, most of it for commits of few
changes, and the API's one listener thread about 5 ms: each request has its own connection, and that host's OpenSSL prefers P-384. Those handshakes now run on three threads.

| Not built | Why |
|---|---|
| etcd's gRPC instead of its JSON gateway, for the load | etcd used 3.2 instead of 10 CPU seconds per GB. The load already reads 8 parts at once, so 8 cores would gain about 2 s of 60, and Debian's libcurl 7.88 fails the second request on a plaintext HTTP/2 connection. |
| A bound on a gateway's concurrent connects | Its first 25 chunks need about 155 of 200 nodes, whatever the order. Each thread already has 2 TLS handshakes at most. The attempts that were dropped were dropped by the VMs' tunnels. |

## The gateway's memory

A gateway had 820 MB, which is its whole heap of huge pages. The first guess, buffers of 200 connections, was wrong: with 60 nodes on loopback it had 285 MB. The VMs had host names.
Each lookup of a name runs on a thread of its own, up to 4 for each of 4 event loops. mimalloc gives each thread a segment of 32 MiB, and the thread that
[prefaults the heap](../measurements/stalls.md) made all of them resident.

| 30 nodes named `localhost`, 3 bulk threads | Idle, MB | After a mixed load | Page faults |
|---|---|---|---|
| Before | 322 | 349 | 9,800 |
| No thread's first segment is in the heap | 8 | 101 | 28,300 |
| **Only the threads that start after the event loops stay out** | 194 | 246 | 16,400 |

The second option never used the heap at all under that load, so it would bring back the page faults of the bulk threads, which were an eighth of a busy gateway.

## The questions for separate machines

One host cannot run 9,000 stand-ins beside the controllers without starving one of them, and it cannot lose unsynced writes.

| Question | Smallest cluster |
|---|---|
| At 1,000 machines, with TLS and etcd on disks: is the leader's thread below 0.5, does the leader change in 5 s, do all volumes serve 60 s after a power cut, and does ten times the request rate cost only time? | 3 controllers of 8 cores, 20 hosts of 50 nodes and 16 of 500 gateways. Fewer hosts would share their links for the disk table. |
| Do real gateways keep every acknowledged write through a rack's loss, a machine's rebuild beside GC, and a power cut that drops unsynced writes? | 3 controllers, 24 nodes in 8 racks, and 4 hosts of 8 gateways |

## 1,000 machines on 39 VMs

One run, with the changes above: TLS, 3 etcd members on disks, 4.8 million ranges, and 200,000 volumes with one snapshot and roots of 256 bytes. That state has 355 MB instead of 2.3 GB,
because its 15 copies cross links of 35 MB/s. The controllers had 8 cores, which also ran etcd and the tunnels.

| | Measured | Target | Where the time went |
|---|---|---|---|
| First start | The map took 124 s, its copies 160 s, and the gateways 107 s | | |
| The leader's thread, steady | 0.74, and 1.31 cores in all | 0.5 | Node heartbeats 19%, gateway heartbeats 11%, the ticks 10%, a scan of the map 5%, the control log 4%. The rest is flat. |
| Change of leader | 5.5 s to the first gateway, 8.8 s to the last | 5 | 2.2 s for the election, and 2.5 s to index the standby's copy. The first scan of the map then competes with the heartbeats. |
| Ten times the request rate | No gateway was fenced and no machine suspected. A failed disk's repair began after 10 s. | Only time | |
| Power cut | Not served after 215 s | 60 | 9 s to the election and 37 s for the load. Then [most clients could not connect](../bugs/busy-leader-accepted-no-connection.md). |

### The second run

f49414f3, whose listeners drain their queues, on 39 other VMs. One run. The thread was at 0.77 again, so its load is not the connections'. A stopped leader's successor had loaded its term after 4.7 s; the time until the last gateway was not captured.

| | First run | Second run |
|---|---|---|
| First start, until 8,000 gateways serve | 107 s | 167 s. The leader lost its term in that burst. |
| Failed connects per 500 gateways in that start | About 4,000 | About 900 |
| Power cut: the term is loaded | 48 s | 42 s |
| Journals opened | 1,700 after 150 s | 6,600 after 185 s |
| Guests served when the run was stopped | Not all, after 215 s | 2%, on the two hosts that were read, after about 190 s |

**The accept queue was a cause, but not the only one.** Clients now connect, and the leader is what fails. The first one registered all 1,000 nodes, called thousands of disks silent, opened no journal, and resigned 39 s after its load with "too few nodes
answered for 10 s". The second opened 130 journals a second, slowed to 25, and lost its term after 108 s. Each change of leader starts the storm again.

Each host of 500 gateways had sent over 730,000 volume lookups for 12,500 guests, or about 60,000 a second in all, beside 8,000 heartbeats. The likely cause is that those lookups starve the nodes' heartbeats on the leader's one thread. That is inferred from
counters: this run has no profile. The next step is to make a gateway without a journal send no lookups for its own volumes, and to answer node heartbeats ahead of all else. [That guess was wrong](../bugs/power-loss-collapsed-the-leader.md).

Real gateways through a rack's loss, a machine's rebuild and a power cut have run only on loopback.

## Open

- A standby keeps decoded records, but not their indexes, and each new leader counts and assesses all 4.8 million ranges again. A change of leader in 5 s needs both kept current.
- A cold load runs on the main thread: 21 s for that state on a standby, and 37 s beside 9,000 clients' handshakes. The full state of 2.3 GB was not measured.
- The threads of a gateway still have a disk table each, of about 3 MB.
