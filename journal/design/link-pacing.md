# Background pieces are paced below a link's measured capacity

## Problem

A link's window keeps 2.5 ms of queue on purpose. A write waits for the batch in flight, for its own batch and for its marker, so it meets that queue
up to three times. `quarter-rate` projected 130 s with a client p99 of 19 to 24 ms.

## Design

`RatePacer` gets the samples of the window estimator, each about 12 ms long. The window stays, as the bound for everything that the pacer gets wrong.

- Three samples in a row with a queue and rates within 10% give the capacity. Background and client bytes then use 93% of it.
- Client bytes take at most a third of the paced rate, and nothing is paced while a large client transfer waits. So the weights still hold under overload.
- A probe suspends pacing for three samples, after 0.25 s, 1 s and then every 4 s. If it finds 10% more, pacing stops until the next measurement.
- Six samples with a queue and no delayed piece measure a slower link. Six with a thread delay over 5 ms, a jitter allowance or under 40 MB/s stop pacing.
- The scheduler admits only the next piece ahead of its start time. Urgent repair therefore waits for one piece, and no deadline or latency includes the wait.

## A fixed rate, in a prototype

It slept after the permit, in FIFO order, and was told the rate.

| `bench.single_node` | Repair, GB/s | Append p50, ms | p99, ms |
|---|---|---|---|
| Xeon, 6 cores: off | 0.93, 0.95 | 3.0, 3.1 | 7.6, 7.7 |
| 1,080 MB/s | 1.02 | 0.48 | 5.5 |
| 1,000 MB/s | 0.95, 0.94 | 0.24, 0.35 | 2.8, 2.6 |
| 920 MB/s | 0.87 | 0.18 | 2.6 |
| EPYC, 9 cores, main thread at 0.9: off | 1.01 | 3.2 | 14.1 |
| 1,000 MB/s | 0.97 | 1.1 | 14.5 |

In the model at the real rate, 1,150 MB/s took the write p99 from 8.5 to 5.4 ms, and the middle half's projection from 97 to 104 s.
A larger egress window gave no repeatable gain and a higher p99.

## A measured rate, in the model

`model_rebuild machines=14,lost_mib=3072,clay=1`, one run for each figure. The projection is in proportion / from the middle half of the bytes. The first is noisy,
because one late machine decides it. Rows with * lost 2,048 MiB. `in_utilization=0,out_utilization=0` turns pacing off.

| Quarter rate, 5,250 IOPS | Projection, s | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|
| Off, two runs | 107/97, 102/96 | 1.9 / 4.3, 1.9 / 4.6 | 5.1 / 7.1, 5.2 / 7.0 |
| **As built, two runs** | **115/101, 111/102** | **0.7 / 3.3, 0.6 / 3.3** | **4.0 / 6.0, 3.9 / 6.0** |
| 90% instead of 93% | 117/106 | 0.6 / 3.6 | 3.8 / 5.7 |
| Told the capacity, no probes: the bound for any estimator | 112/108 | 0.4 / 2.4 | 3.7 / 5.2 |
| The same with 12 pieces per window* | 114/105 | 0.4 / 2.6 | 3.6 / 5.0 |
| The same without the 0.5 ms of catching up* | 115/110 | 0.4 / 2.5 | 3.6 / 5.0 |
| Capacity only if even the fastest piece waited 1.25 ms | 111/102 | 1.0 / 3.6 | 4.1 / 6.4 |
| That, only outbound* | 113/102 | 1.3 / 3.7 | 4.4 / 6.6 |
| That, only inbound* | 137/100 | 0.8 / 3.5 | 4.0 / 6.2 |
| That, with probes of one sample at 108%* | 151/109 | 0.4 / 3.1 | 3.7 / 5.8 |

| Real rate, 21,000 IOPS | Projection, s | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|
| Off | 116/97 | 1.9 / 3.2 | 5.0 / 8.2 |
| **As built** | **125/106** | **0.6 / 2.7** | **4.1 / 5.8** |

So pacing costs 5 to 9% of the rate. These rebuilds last under 3 s, so the first measurement and the early probes weigh more than in a real one.
On one ideal link (`RatePacerTest`) the median queue falls from 2.1 to 0.16 ms, and once probes are rare its p99 falls from 2.2 to under 0.45 ms.

## Wrong guesses

- **A gentle probe, as in BBR.** One sample at 108% should queue only 1 ms. But a sample's rate varies by 5%, and a shaper's burst of 1 ms is another 8%. Some estimates rose to 108%
  of the link and brought the queue back, and one stayed at half of it for 1.6 s, which set the end of the rebuild.
- **The fastest piece shows the link's own queue.** A grant also waits in the sender's scheduler, so inbound estimates were too low at the start. And both links of a piece share one
  window's queue, so a third of the inbound links never showed a full one. The mean delay, with a steady rate, finds more of them.
- One run without pacing projected 142/158 s. It did not recur after unrelated changes, and its cause was not examined.

## Threads that wait for a core

[On real processes](../measurements/rebuild-latency-by-stage.md), estimates were 10 to 15% too low. A thread that waits for a core delays pieces as a queue would, and a probe corrected only half of an error, after which probes became rare.

- Unless every piece of the last sample was delayed, a measurement is now at least the peak of the recent rate.
- A probe that finds over 3% more is taken whole, and the next follows after 0.25 s.
- A probe of a capacity that has been confirmed twice ends after one sample, if that agrees. At the real rate, three samples every 4 s were 1.5% of the time, which is enough to set a p99. Only a unit test covers that.

`model_links` in `experiments/rebuild` has only the links, and pauses each process at random. Projected seconds for three seeds:

| Paused; mean pause | Never | 20%; 1.5 ms | 30%; 2.5 ms |
|---|---|---|---|
| Before | 105, 102, 102 | 112, 128, 115 | 158, 143, 197 |
| **Now** | **98, 97, 99** | **115, 115, 120** | **142, 137, 155** |
| No pacing | 91, 92, 90 | 111, 109, 109 | 121, 129, 125 |
| A prototype of the new rules | | 117, 115, 115 | 140, 133, 130 |
| That, with 2.5 ms of catching up instead of 0.5 | | 108, 111, 109 | 129, 128, 127 |

The remaining loss is the slots of late threads. Catching up returns it, but as a burst: a link that is always behind is not paced. It was left at 0.5 ms, because a rebuild's time counts only if the clients' p99 holds.

An earlier form of that model paused each of two bulk threads by itself, for 30% and 2.5 ms, and also timed the slowest of 12 small requests. One or two seeds each:

| Option | Projected, s | p99, ms | Verdict |
|---|---|---|---|
| Before | 142 | 2.1 | |
| No pacing | 120 | 2.1 | |
| No pacing, and twice the window | 113 | 4.0 | |
| Told the capacity | 124 | 1.5 | The bound for any estimator |
| That, and 2.7 times the window | 110 | 4.3 | Little better than no pacing |
| The peak rate, and twice the window while paced | 111 | 3.7 | Real windows already have that size, for their threads |
| Pace only after a standing queue | 120 | 2.1 | It never paced |
| Raise the rate by 3% per sample until a standing queue, with three times the window | 115; 133 without pauses | 5.7 | Failed |

The last was the wrong guess of above, made again. With a large window the grants gather at the busiest sender, so even the fastest incoming piece is late, and the receiver lowers a rate that was right.

## Open

- On real processes, pacing lowered the p99 of writes from 22.5 to 13.6 ms and cost 5% of the rate, in one failure each. A rebuild under `tc` ended without an error on a busy host, and was limited by the processors.
- The thread delay of 5 ms is reasoned, not measured: a link-bound node should report 1 to 2.5 ms, and a processor-bound one 10 ms or more.
- A link that becomes about 10% slower may keep its old estimate, and then has the window's queue, as without pacing.
- Disks are not paced.
