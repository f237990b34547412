# The cost of small writes, and group commit

The main benchmark's clients alone, 21,000 encrypted IOPS through 4 gateways, took 10 of the 32 cores that the rebuild also needs.
"Idle host" is a 32-core VM that ran nothing else. "Busy host" had a load average of 30 to 90, and lost cores to its hypervisor.
**Every row is one run of 1.5 to 5 s**, so differences under 15% mean nothing.

## Roofline

A C program made only the system calls of one request: a unix socket to the client, loopback TCP to 12 processes, and tmpfs.
It had no cipher, checksum, code or index. CPU us per request, on the busy host:

| Request | Client | Gateway | Nodes | Strew's gateway, nodes |
|---|---|---|---|---|
| Small write, 0.5 ms apart | 54 | 150 | 224 | 277, 515 (depth 1, TLS, load average 9) |
| Small write, 5 ms apart, so with cold caches | 91 | 284 | 464 | About 740, 1,030 (TLS, with the reads and idle work of the same run) |
| 4 KiB read | 44 | 44 | 38 | 86, 88 (depth 1, TLS, load average 8) |
| 1 MiB write | 287 | 847 | 1,716 | 2,171, 2,489 (idle host, depth 64) |
| 1 MiB read | 211 | 393 | 710 | 1,099, 1,051 (idle host, depth 64) |

So a small request costs about twice its system calls. Through 112 gateways, 15,750 writes per second are unbatched and cold:
their system calls alone take 13 of the 18 cores that were the target, before any payload, flush or GC.

## What the profile showed

At depth 1 with TLS, in percent of each process:

| | Kernel | In that, waking and being woken | Protobuf and the functions templated on it | Allocation | Timers and clock | TLS |
|---|---|---|---|---|---|---|
| Gateway, write | 78 | 42 | 2 | 1 | 1 | 3 |
| Node, write | 62 | 23 | 4 | 1 | 2 | 5 |
| Gateway, read | 73 | 40 | 2 | 1 | 1 | 4 |
| Node, read | 57 | 29 | 5 | 2 | 1 | 6 |

The plan had been fixed headers and no allocation per request. Together they could gain 3 to 7%, for a second wire format, so they were **not built**.
The rest of our code is flat, and waits for memory. What can be changed is the number of messages.

## The commit interval

A journal kept one small batch in flight, so it sent one per round trip, however little that held. On the idle host, without a rebuild:

| Interval, ms | Batches per second | Cores | Gateway main threads, us per request | Node main threads | Read p99, ms | Write mean, p99, ms |
|---|---|---|---|---|---|---|
| 0 | 8,271 | 10.3 | 165 | 245 | 2.0 | 0.9, 2.3 |
| 1 | 4,102 | 7.7 | 124 | 170 | 1.4 | 1.2, 2.0 |
| **2** | 2,068 | 5.6 | 91 | 114 | 1.3 | 1.7, 3.0 |
| 3 | 1,514 | 5.5 | 91 | 106 | 1.6 | 2.3, 4.2 |

At 300,000 IOPS of 4 KiB on 1,000 volumes and 14 gateways, 2 ms lowered the p99 of reads from 31 to 15 ms and of writes from 35 to 18 ms, on 26 cores
instead of 27, of which the load generator had 5 to 7. **That misses 10 ms.** A profile of long loop iterations found no single step in them, only many requests.
All runs with an interval also had the nodes' coalescing described below, which was later removed.

A fixed delay would cut a client at depth 1 from 2,400 to 500 writes per second. The rules considered for exempting it:

| Rule | Verdict |
|---|---|
| Seal when the batch holds the journal's recent peak of outstanding writes | A database still waits for its neighbors' writes. Not built. |
| The same per volume | One burst of writeback raises the peak. Not built. |
| The next write follows an acknowledgement within 300 us | True in 68% of the cycles of an open loop at 3,800 IOPS. Not built. |
| The mean arrival is in the first 40% of the time between two acknowledgements, 8 times in a row | Independent of the rate. Chosen. |

With it, depth 1 gave 2,290 IOPS against 2,396, and 8 x depth 32 gave 158,500 against 155,900. By calculation, a lone writer that pauses for 0.8 to 1.5 ms
after each write is not exempt, and falls from at most 800 to 500 writes per second. Background records are deferrable too: at first
they were not, and each of them ended an interval early.

## The cache of freed blocks

mimalloc was 6% of a gateway in spite of the cache in front of it. The cache had one limit for 768 size classes, which the blocks of a flush can fill.
With a limit for each of 40 classes mimalloc is 1.3%. In clusters that ran at the same time on the busy host, twice, gateways took 4 to 5% less CPU per request, and nodes 4 to 7%.
Arrays in place of linked blocks have only a profile behind them: `operator new` fell from 3.7% to 0.7% of a gateway, under different loads.

## What did not help

| Attempt | Result |
|---|---|
| A node with over 5,000 requests per second sleeps through completions for 400 us (idle host) | Half the wake-ups, but 19.2 instead of 17.8 us per read, and 240,000 instead of 308,000 IOPS. A timer seems to cost as much as the wake-ups that it replaces. |
| A gateway sleeps until all 12 replies to a batch have arrived, or for 670 us (idle host) | 5.7 instead of 5.6 cores |
| A gateway with a deferred batch reads its clients every 400 us (idle host) | Mean read latency 0.79 instead of 0.47 ms, for no CPU. At 300,000 IOPS, p99 10 and 14 instead of 15 and 18 ms, which is worth repeating. |
| Huge pages for the nodes' heaps and the program's text (busy host) | Within 5%, in both directions |

## Large requests: open

Sequential reads had fallen to 0.86 of 0.1.0's. On the idle host the gateways' main threads are saturated, and their copy threads do 6% of the work, because a paced
piece is below the 260 KiB from which a copy is offloaded. In 0.1.0 they did 65%, on the busy host. Pieces of 520 KiB restored the offload, and cut the nodes' wake-ups
from 6.8 to 3.0 per MiB, but gave 3,765 instead of 3,902 MiB/s. So that guess explains at most a part.

On the busy host the loss is far larger: 121 against 367 MiB/s for reads, and 71 against 193 for writes, with 22 and 94 wake-ups of nodes per MiB instead of 2.5 and 7.
Each offer, grant and acknowledgement waits for a thread that has no core.

Receiving reads over 256 KiB on the gateway's bulk thread gave 212 against 121 MiB/s there, and 201 against 175 with TLS. It has no measurement on an idle host, so it is not in the product.

With pieces of 520 KiB, TLS multiplied the CPU of gateways and nodes by 1.24 for sequential reads and 1.20 for writes. For 4 KiB reads and writes it was 1.24 and 1.20 too. Nothing here changed the cipher's path.

## A real file system

On the busy host's ext4, 16 fio jobs with synced writes got 18,700 writes per second of 4 KiB, 487 MB/s of 32 KiB, and 1,139 MB/s of 512 KiB. At 40,000 client IOPS
Strew wrote 383 MB/s in about 28,000 operations per second, of which 10,000 were synced. The rest were flushes, cut to the smallest piece of 12 KiB because journal
appends kept the disk's latency above its target. So the limit was operations, not bytes. The disk scheduler's piece floor has changed since, and this was not measured again.

The idle host served 100,000 IOPS from its file system, with a p99 of 3.7 ms for reads and 30 ms for writes. That run lasted 3 s, and fio was not run there.

## Beside Vitastor 3.2.3, on the busy host

Commit 6999885 and Vitastor ran one after the other on the same 8 cores, which other work shared, with disks of 320 and 420 MiB. Strew had 2 gateways, NBD and `strew_load`, and
1.2 passes of aging. Vitastor had its fio engine. This is not the published method, and throughput was a fifth to a tenth of an idle host's.

| IOPS, three runs of 2 s | Strew | Vitastor | Ratio of medians | Per core | Target |
|---|---|---|---|---|---|
| 4 KiB random writes | 22,273, 18,325, 23,239 | 1,785, 1,569, 1,309 | 14.2 | 11.5 | 15 |
| 4 KiB Zipf | 32,314, 35,027, 31,042 | 1,384, 1,425, 1,219 | 23 | 16 | 30 |
| 4 KiB random reads | 40,097, 44,587, 35,681 | 14,794, 14,336, 14,021 | 2.8 | 2.1 | 3 |
| Depth 1, write | 507, 515, 453 | 53, 43, 23 | 12 | 2.8 | 5 |
| Depth 1, read | 927, 791, 908 | 346, 203, 201 | 4.5 | 1.3 | 2 |
| 1 MiB sequential writes | 244, 197, 261 | 429, 380, 426 | **0.57** | 0.64 | 2 |
| 1 MiB sequential reads | 196, 336, 341 | 589, 755, 673 | **0.50** | 0.65 | 2 |

The rows at depth 1 mostly measure the wait for a core, which pinning makes longer for Vitastor, so they meet no target.
