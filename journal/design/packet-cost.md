# Small requests cost what their packets cost

"Busy host" is 5 cores of a 32-core EPYC VM at a load average of 60 to 150. Old and new ran there at the same time, as two clusters on the same cores. Two equal clusters
differed by 1 to 2% in CPU time, and by up to 4% when their rates differed. Latencies there measure the wait for a core.

## Problem

In `full-rate`, gateways and the nodes' main threads took 7.5 of the 32 cores that the rebuild needs. The cloud load took 22 cores without garbage and all 32 with it, for a target of 12.

## Where the time goes

| Share of the main thread | Sparse gateway | Gateway of `full-rate` | Sparse node | Node at 17,000 RPCs per second |
|---|---|---|---|---|
| CPU time per packet that it receives, us | 53 | 50 | 80 | 35 |
| The send, with the peer's TCP input | 16% | 17% | 10% | 22% |
| The interrupt that wakes the peer | 16% | 25% | 4% | 4% |
| Its own sleep | 10% | 6% | 18% | 5% |
| Receive and submission | 8% | 9% | 6% | 11% |
| All of the kernel | 55% | 65% | 51% | 54% |

No function of ours exceeds 2%. After a sleep of 2 ms, one load from memory took 150 to 230 ns, so a packet's 25 us of user time are about 130 cache misses.
An idle gateway takes 1% of a core, which is 56 us of each request at 190 per second.

**The floor.** The dense node's kernel time is 19 us per RPC, and the gateway's send and receive are 13 us without any wake-up. For 12 packets that is 380 us. With the load generator, the target of 570 us per request
leaves 150 us for all of Strew's code and for 30 KB of flush and GC. They take about 1,000. **So the target needs fewer packets, and the write quorum of 10 allows hardly fewer.**

A gateway of `full-rate` sent 2.07 packets per request: 1.07 appends, about 0.8 renewals, and the reads and flushes. Only the renewals can go.

## Changes

| Change | Load | Before | After |
|---|---|---|---|
| A read waits for a batch that is due within the mean duration of a confirmation. Batches up to 256 instead of 64 KiB confirm. | `full-rate`'s, one gateway: packets per request | 1.77, 1.77, 1.67 | 1.36, 1.39, 1.39 |
| | CPU us of the gateway and the nodes' main threads | 254, 249, 243 | 224, 216, 230 |
| | Median read, ms | 2.2, 2.9, 3.2 | 2.6, 3.6, 3.3 |
| | 70% writes of 4 KiB at depth 64: packets; CPU us | 0.70; 101 | 0.60; 94 |
| A renewal prefers a node to which a request is about to be sent | Packets of a read from a disk, simulated | 5 or 6 | 5 |
| | At depth 1 on the busy host, where hedges add to both | 6.03, 6.09 | 5.94, 5.59 |

The rows of the first change include the second, which can save at most 0.12 packets there.

- The wait scales itself. With simulated round trips of 0.2 ms, the median read takes 0.33 ms and a read still sends 4.2 renewals. With 2.2 ms it sends 0.9.
  A fixed wait of 2 ms would save them all, but it would quadruple the median read of a healthy cluster, and need a detector for closed loops.
- The second change helps only small clusters: among 200 machines, 6% of the reads go to a lane's node.
- **A first version excluded a member for 10 s after it had been late.** On the busy host that was all of them. It is 100 ms now.

Two costs grew with the cluster. With 2,400 disks, the lookup of a disk was 3.5% of a sparse gateway, and the truncator with the scan for the free fraction 2.8%. A lane's member now keeps its
pointer, and the scan's interval grows with the number of disks. Neither was timed afterwards.

## The moment of the failure

`BusyGatewayTest` fails a disk under a full journal, at the reference bandwidth and 5,250 requests per second. The evacuation flushes 64 MiB within 0.5 s.

| p99 over 0.5 s, simulated, ms | Reads | Writes |
|---|---|---|
| No flush | 0.7 | 4.4 |
| The usual flushes | 3.1 | 6.2 |
| The evacuation | 3.8 | 8.4 |

Over the whole second, 13 seeds gave a write p99 of 4.4 to 8.6 ms. On real processes, that second had a write p99 of 26 to 55 ms, whether 16 chunks or one were flushed at a time. A trace of the cores showed the start of the repair taking all five. So the flush was left alone.

The counters showed a real defect: after each failure, 1,800 to 5,800 renewals were outside the lease. The journal moves to an unused lane, which has been [probed only every 5 s](sparse-request-cost.md),
so its members' leases of 3 s have expired. For up to a second, each read then needed two round trips and up to 12 renewals. The prober now probes such a lane twice at once.

## Tried, and not adopted

| Attempt | Result |
|---|---|
| A gateway sleeps until all replies have arrived, or for 0.5 ms | 3.8 instead of 4.5 context switches per request, and 4% less CPU of its main thread. It delays requests that arrive meanwhile, and must count connections instead of calls. |
| Timers of over 20 ms may fire an eighth later, with another event | 2 to 3% of gateways and nodes |
| A dense node wakes at most every 0.1 to 0.4 ms | 0.47 to 0.63 cores against 0.52 and 0.63, for three times the median latency. Its sleeps are 5% of its time. |
| Those three and the next together, on an idle 32-core VM under the cloud load | 31.2 cores against 29.1 and 29.6. All were saturated, and nodes already woke only once per request. |
| `send` instead of `sendmsg` | Nothing |
| A private copy of the code in huge pages | **4% more** in gateways and 9% in nodes, which no longer share it in the caches |
| Huge pages for the allocator's first segment, which has the connections' state | 3 to 4% in one variant, and nothing in another |
| Isolated writes of 512 KiB go through the journal, instead of into a short chunk each | 0 to 5% less CPU, and 5 to 17% more bytes sent |
| Under slow nodes, a second small batch in flight after 1 ms | In a model with exponential delays of 1.2 ms: write p99 8.0 instead of 8.5 ms, for 5% more batches |
| That, always coding 3+9, and a marker 0.5 ms after the quorum | In that model 7.0 ms, for 20% more batches and bytes |

**Wrong guess:** that wake-ups are the removable part. They are a quarter of a sparse process, but a node at the real rate has few.

## Open

- Peak 4 KiB reads take 15 us in the gateway, 17 in nodes and 28 in the load generator, with the same flat profile. Merging concurrent reads of one disk would save an estimated 3 us. Twice the rate is not in sight.
- A fragment of 64 KiB took about 8 wake-ups and 0.8 ms of its node. Flushes of a sparse gateway make chunks of about 1 MiB, because sector padding and inline copies make its journal three times as long as its data.
