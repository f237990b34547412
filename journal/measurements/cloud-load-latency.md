# The cloud load waits for cores, although some are idle

## Question

On fresh volumes, `bench.cloud_load` took 22 of 32 cores at a write p99 of 125 ms. **The guess was one stall:** a request window, a timer, or a disk's queue during a burst. It was wrong.

## With free processors

In the simulator, at the reference bandwidth, one gateway served 170 requests per second, and each second a burst of 20 ms. The benchmark's busiest volume bursts at 20,000 per second.

| The bursts' rate | 1,000 | 2,500 | 5,000 | 10,000 | 20,000 |
|---|---|---|---|---|---|
| Their journal writes: p99, slowest, ms | 4.3, 4.5 | 4.5, 4.9 | 4.5, 4.7 | 4.3, 4.9 | 4.2, 5.8 |
| Their reads | 2.3, 2.7 | 2.2, 2.5 | 1.6, 2.7 | 1.6, 2.9 | 1.8, 3.0 |

`RequestCostTest.BurstsOfTheCloudLoadKeepTheP99Under10Milliseconds` keeps the last case. Its p99 is 3.7 to 4.1 ms for 32 seeds.

## On real processes

An idle 32-core EPYC VM whose memory had been written once, `--seconds 3 --live-percent 20`, and a build with latency histograms, which cost some processor time.
The rows are consecutive intervals in one cluster, so later ones have more flushes. "Run" and "wait" are the cores that the main threads used, and for which they waited in a run queue.

| | Cores; idle | Reads: median, p99, ms | Writes | Gateways: run, wait | Nodes: run, wait |
|---|---|---|---|---|---|
| Unchanged | 25.1; 6 | 11, 49 | 19, 59 | 14.2, 22.5 | 8.3, 4.7 |
| No bursts | 25.4; 6 | 11, 39 | 18, 47 | 13.8, 21.3 | 8.2, 4.4 |
| No throttle | 25.3; 6 | 12, 62 | 21, 84 | 14.0, 22.1 | 7.8, 5.2 |
| Half the rate, with 5.1 cores of bulk threads instead of 0.8 | 25.3; 6 | 16, 43 | 26, 66 | 9.9, 13.6 | 8.4, 4.5 |
| [Pipelined batches](../design/pipelined-batches.md), and 6 client threads | 26.0; 5 | 287, 1,311 | 320, 1,311 | 11.9, 16.4 | 9.2, 4.2 |

- The median is slow too, and in the first row each full second had a write p99 of 57 to 61 ms.
- About 30 threads wait for a core at any time, while 6 cores are idle. No row got more than 26. This kernel starts with `sched_vcpu_pack=15`, which may be the reason, but was not varied.
- The busiest node's main thread runs or waits for 0.9 of the time.

So the VM is saturated at 25 cores. Latency then rises until enough writes share a batch: a request took 9.4 packets at the full rate, and 12.7 at half of it.
Only a lower [cost per request](../design/packet-cost.md) or more cores would help. 112 real gateways would each have a hypervisor's core, which the simulator's figures describe, apart from their own processor time.
