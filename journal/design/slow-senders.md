# Reading around a machine at half the speed

The formula and the rule below have since been [corrected](../bugs/healthy-senders-were-named-slow.md).

## The problem

On [200 separate machines](../measurements/where-the-time-goes.md), the last tenth of a rebuild's bytes took 41% and 52% of its time. Two to five VMs had lost 30 to 48% of their
processor time to their hosts, and sent half as fast as the others. A Clay repair needs all 11 survivors, so nearly every machine ended up waiting for those few. Among 200
machines there will usually be one that is slower than the rest, so this is the normal case.

[The detector](slow-machines.md) names a machine that moves less than a third as many bytes as its peers, once three of them have given up waiting. That factor suits a small cluster:
among 14 machines, most ranges contain the slow one, and reading around it costs 8 instead of 2.75 bytes per byte. Among N machines, avoiding k costs

    1 + (8 / 2.75 - 1) x (1 - (1 - 11 / N) ^ k)

which is 2.5 for one of 14, 1.21 for one of 100, and 1.10 for one of 200. So a large cluster waited twice as long where 1.1 times would have done.

## Options

| Option | Verdict |
|---|---|
| Let the hedge budget of 1/16 accumulate over the rebuild | On paper it covers 60% of one machine's reads, and not a second machine. A hedge also wastes the partial reads, and comes only after 3 x (2 x the other reads' time + 0.2 s). Not built. |
| Let a receiver hedge freely once its own link is idle | It needs no controller, but acts only in the tail, at 24 bytes for each byte that it spares the slow sender. Not built. |
| Let an idle member run the tasks of a slow target | The slow machine then receives 1 byte instead of 2.75, which gives about 1.4 for one at half the speed. Not built. |
| **Name the machine as soon as avoiding it pays** | Chosen. |

The first two treat only the sending side. That was a wrong first guess: the same machines were also the last receivers. A machine that counts as slow is already avoided as a
source and replaced as a target, so only the evidence and the threshold were missing.

## The rule

A heartbeat says whether more large payloads wait for the node's outgoing link than its window holds, while that window is in use. After 6 such heartbeats in a row, the
machine's rate is its capacity, and the median machine's rate is what it should send. The leader sorts the saturated machines by rate, and avoids further
ones as long as that makes the rebuild 1.25 times as fast, by the formula above and the rate of the slowest that remains. The plain optimum also avoided a machine at 90% for a gain of 3%. The busiest sender of a healthy rebuild is saturated too,
but at the full rate. Forty machines with slower links are not avoided, since that would cost more than waiting.

## Measured

`experiments/rebuild`, the real roles in simulated time: `machines=100,disks=12,ranges_per_disk=600,lost_mib=3072,clay=1,divisor=200,iops=20`, with `slow_machines` and `slow_percent`.
Its limit is 14.2 s. One run each, before encryption and machine sets.

| Links | Before | With the rule | With the rule, until the rebuild ends |
|---|---|---|---|
| All equal | 20.0 s | 20.4 s; none named | |
| One at 70% | 23.9 s | 23.9 s; not named | |
| One at 50% | 29.2 s; named late | 24.7 s; named twice | **24.6 s**; named once |
| Three at 50% | 31.8 s; named late | 28.4 s; named 7 times | **28.1 s**; each named once |

One slow machine now costs 1.21 times the healthy rebuild, which is the formula's figure, instead of 1.46. The first version released a machine after 2 s, because probes prove a machine
fast at half of the others' capacity. It now stays avoided while the others receive more than it could send, or for a minute.

An independent reading then found two ways to name a healthy machine, so the table's rule differs from the final one in both. It waited for 4 heartbeats, after which the moving average
of a machine that had been idle shows only 70%. And it compared large replies that were sent with all that were received. The final rule names a machine 1 s later, and was not measured again.

The first attempt to measure showed no effect at all: with 4 disks per machine, the disks were the limit. A simulation test failed for a similar reason. Its chunks of 512 KiB have
replies of 16 KiB, which bypass the link's scheduler, so no link was ever saturated. **A rebuild of short chunks therefore has only the older evidence.** The tests use scripted heartbeats.
