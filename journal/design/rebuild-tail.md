# What keeps a large rebuild above twice its limit

## Method

`experiments/rebuild` with `machines=64,disks=12,ranges_per_disk=600,lost_mib=1024,clay=1,divisor=100,iops=20,budget_mib=20`, linked with an identity cipher to save memory. Its limit is 3.72 s, and its reads in progress are
the same part of the work as on [200 machines](../measurements/where-the-time-goes.md). Each figure is one run in simulated time. Unchanged logic gave 4.96 and 5.37 s in two traces, so 0.4 s is noise.
"Varying" is `vary_percent=60,host_nodes=2,vary_ms=3000`, whose mean link has 70% of the rate.

## Working around a machine without naming it

| Seconds; bytes read per byte | Equal links | 2 links at 50% | 2 at 68% | Varying |
|---|---|---|---|---|
| The former rule for [slow senders](slow-senders.md) | 4.96; 2.75 | 6.54; 2.98 | | 8.27; 2.75 |
| **[Today's rule](../bugs/healthy-senders-were-named-slow.md)** | 5.37; 2.75 | **6.11**; 3.02 | | 8.36; 2.75 |
| No machine is named | | 8.96; 2.75 | 6.23; 2.75 | 8.36; 2.75 |
| And A: a node whose last chunks are in progress hedges without budget while its link is half idle | | 8.87; 2.97 | | 8.41; 2.84 |
| And B: idle members run the tasks of a target that lags, which then receives 1 byte instead of 2.75 | | 8.43; 2.75 | | 8.62; 2.76 |
| A and B | 5.43; 2.76 | 7.79; 2.98 | 6.28; 2.88 | 8.54; 2.85 |
| A; B from half time, by projected finishing times; and budgeted hedges after 0.2 s plus a quarter of the read time | 5.89; 2.85 | 7.31; 3.05 | | 9.09; 2.95 |

None of these was kept. Naming the machine gains more, and the eager forms slow a healthy rebuild: they moved 169 tasks and hedged 212 reads there.

**A wrong guess:** that the tail waits for slow senders. A takes the time of 90% of the bytes from 5.95 to 5.2 s, and leaves the end where it was, because the slow machine is also the last receiver.
B helps little, because a node's reads in progress are 40% of so short a rebuild, and a task that moves loses them.

## The window of a slow link

On 200 VMs with emulated links of 25 MB/s, a rebuild took 7.25 s against a limit of 2.81. In its steady part the median machine received 16.6 MB/s, with 415 KiB in flight and the window at its floor of 448 KiB.
So a piece took 26 ms from its grant, and 18 ms from its sending to its acknowledgement, against 13 and 7 ms without the throttle. The tunnels' delay varies, so the lowest latency does not show it.
The [jitter allowance](jitter.md) does not help: it starts only below 25 ms of queue, and covers about that much, of which the floor alone is 18 ms.

`machines=48,lost_mib=1152,divisor=50,budget_mib=48,jitter_us=15000` and 0.8 ms of delay shows a milder form. Its limit is 2.79 s.

| Floor | Seconds | Steady use of the links | Clients' median read; write, ms |
|---|---|---|---|
| **448 KiB** | 4.39, 4.37 | 77% | 16.5; 33 |
| The allowance adds to the floor, starts after 3 samples, and needs a gain of 10% | 4.45 | 79 to 87% | |
| 896 KiB | 3.73 | 95% | |
| It grows up to 896 KiB until the fastest piece has 35% of 448 KiB ahead of it | 4.35 | | 17.5; 36 |
| The same with 60% | 3.96 | | 21.0; 45 |

Nothing was changed. The rows that gain do so with a longer queue for clients, and the floor applies only below 39 MB/s, which is 3% of the reference link. What stands in the way is that a receiver
cannot tell its own queue from the path's jitter and its senders' queues. Timestamps in the pieces could separate them.

## The frame checksum

A connection with TLS has no frame checksums (`choose_frame_format`), so `full-rate` pays nothing for them. Without TLS, each end passes over a repair's payload once more. That was read from the code, and not timed.
