# From the roofline to the result

## Problem

Clay's roofline is 88 s and its target 128 s, with client p99 under 10 ms. It had measured 179 s on `latency` and 206 s on
`spread`, at a third of the size and on a busy host. Nobody knew how much of that was start-up, link use or the tail.

## Tools

The model (`experiments/rebuild/`) runs the real roles and throttle in simulated time. It now stores only the non-zero
bytes of each sector, so the full 4 GB failure needs 4 GB of memory instead of 50, and `trace_ms` prints the mean and the
highest use of links and disks over time. It has no processor cost. Each model figure is one deterministic run; a change
of the load by 4% moves a `spread` figure by up to 10 s if the run has a straggler, and not at all otherwise.

The real runs are on a 32-core AMD EPYC VM that ran nothing else. Its CPUs still waited for the hypervisor, for 1 to 104 s
in a run of 2 minutes, and the p99 follows that wait.

## `latency`: a task is as slow as its busiest disk

The trace showed no start-up cost, a tail of 0.4 s, and incoming links at 83% while some disk was always at 100%. All
chunks of a range come from the same 11 disks, and a node served its oldest task first, so it read from one or two sets of
11 disks at a time. A sixth of the disks also serve a journal lane, which takes half of their bandwidth.

| Model, Clay, 4 GB; each row adds to the last | Projected | Middle half | Read p99 | Write p99 |
|---|---|---|---|---|
| The start | 133 s | 122 s | 6.3 ms | 8.9 ms |
| Tasks share the read budget equally | 135 s | 121 s | 6.2 | 8.8 |
| A task window of 64 MiB instead of 16 | 117 s | 109 s | 6.9 | 9.3 |
| Instead 256 MiB, which is all tasks at once | 119 s | 110 s | 7.8 | 9.6 |
| That with twice the read budget | 127 s | 112 s | 7.8 | 9.5 |
| 48 MiB, responses in call order, an ingress window of at least 448 KiB | 111 s | 105 s | 7.2 | 9.0 |
| Link delays of 2.5 ms each way, no minimum window on fast links | 118 s | 108 s | 5.9 | 7.7 |
| Two disk pieces of 12 KiB instead of 1.5 ms of queue | 114 s | 108 s | 5.5 | 6.5 |

Equal shares gain nothing by themselves, because there were only 4 tasks to share among. The wider window was not run
without them. Its price is that a disk that returns can cancel fewer moves: about half are recorded at once.

| Real, Clay, 4 GB, a lane's disk fails; old and new alternating | Projected, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| The start | 141, 148, 152 | 12.3, 13.3, 13.3 | 18.9, 21.5, 19.5 |
| Up to the sixth row | 124, 123, 116 | 11.8, 13.6, 9.0 | 16.4, 18.4, 11.8 |

## Client latency

The model's p99 is about 3 ms below the real one. The 24 nodes use 18 cores, so each event loop is three quarters busy,
and a request waits there as well. Two ways to shorten the queues:

| Model, Clay, 2.5 GB, links at 2.5 ms | Projected | Read p99 | Write p99 |
|---|---|---|---|
| Disks: 1.5 ms in pieces of 16 KiB | 121 s | 5.9 ms | 7.5 ms |
| One piece of 16 KiB | 121 s | 5.1 | 5.8 |
| One piece of 12 KiB; of 20 KiB | 141 s; 138 s | 4.8; 4.9 | 5.6; 5.9 |
| Two pieces of 12 KiB | 132 s | 5.4 | 6.6 |
| The same with links at 2 ms | 121 s | 4.8 | 6.0 |

**One piece of 16 KiB looked free, and was not.** On real processes a piece also waits for the loop, and the disks of the
journal lanes became a tail of 2 to 3 s: 163, 150 and 144 s when a lane's disk failed, with a write p99 of 9.5, 12.0 and
12.0 ms. Reed-Solomon gave 368, 358 and 338 s. The neighboring rows of the model had warned of it.

In those runs the second failure of a cluster was faster (118 to 124 s) and had a higher p99 (13.6 to 14.3 ms) than the
first. The likely cause: the benchmark lifts the throttle to refill, flushes grow the windows meanwhile, and a window
shrank by only 1/16 per sample. One that is over twice too large, with a long queue, now halves. In `scheduler_test.cc`,
2 s after a disk becomes 80 times slower, a client waits under 2.5 ms instead of 30.

Small pieces cost processor time: a Clay repair took about 190 disk operations per fragment. Disks without journal appends
now use pieces of 36 KiB, which makes about 100. The model shows no change in p99 from that (5.5 and 6.5 ms). A chunk is
also planned once instead of after each of its 11 reads. Neither was timed by itself on real processes.

## `spread`: stragglers

| Model, Clay, 48 x 12 at 1/250, a share per disk as in `spread`; each row adds to the last | Projected | Middle half |
|---|---|---|
| The start | 140 s | 109 s |
| Probes at most once in 200 latencies | 135 s | 103 s |
| Responses are granted in the order of their calls | 127 s | 105 s |
| Minimum windows of 448 KiB both ways, limited to 100 ms of the measured rate | 120 to 132 s | 97 s |
| **Limited to 200 ms** | 110, 110, 110 s | 95 s |

- A probe drains the window to measure the base latency. Every 2 s on a link with a latency of 70 ms, that idled it for 5%
  of the time, and for 20% on `literal`.
- A chunk needs its slowest read. Served in order of arrival, that read went to the back of a 5 s queue, so the last 17
  chunks of a node finished together and queued for its disks.
- The limit on the minimum window was positive feedback: a receiver that fell behind measured a lower rate, got a smaller
  window, and fell further behind. The trace showed one link at 100% for 2 s after all others were idle.

The price is latency on slow links, where 10 ms is out of reach anyway: the write p50 rose from 54 to about 70 ms.

Wrong guesses: that the busiest sender (1.2 times the mean) or the busiest source disk (twice the mean) was the limit. The
trace has both finishing before the receivers, so a map with balanced pairs of disks was not built. Larger windows (640 to
2,000 KiB in), 16 KiB pieces and a read budget of 16 or 48 MiB all gave 124 to 133 s.

## The failed reads of `literal`

The model reproduced them: 708 with 200 machines. They were timeouts. A read waits behind the node's whole budget, and
24 MiB take 63 s at the 64% of 625 KB/s that the links reached, against a timeout of 60 s. The late reply was still sent, and
the read repeated elsewhere.

| Model, Reed-Solomon, 48 x 12 at 1/2,000 | Projected | Failed reads | Tasks retried |
|---|---|---|---|
| The start | 454 s | 207 | 3 |
| Fewer probes, responses in call order | 351 s | 246 | 24 |
| **And a timeout of 180 s**, with the wider minimum window | 340 s | 0 | 0 |

## Fair shares

With 13 machines a range has two eligible machines, and the planner's weight on machine balance sent up to 2.3 shares to
the failed disk's sibling. It now avoids twice a disk's share first. What remains there is eligibility.

A plan that is repeated, because a target went silent, does not count the bytes that disks have already received. Counting
them was built and removed: in a test with 8 briefly silent machines, the busiest disk had 1.38 shares either way.

## Where it ended

[performance-0.1.0.md](performance-0.1.0.md#rebuild) has the final runs. The three settings ran on different VMs, so they are
not an alternating comparison:

| Real, Clay, a lane's disk fails | Projected | Lowest and median write p99 |
|---|---|---|
| Disks 1.5 ms, links 3 and 4 ms | 116 to 124 s | 11.8, 16.4 ms |
| One piece of 16 KiB, links 2.5 ms | 144 to 163 s | 9.5, 12.0 ms |
| **Two pieces of 12 KiB on journal disks, links 2.5 ms** | 139 to 158 s | 10.2, 11.1 ms |

No setting meets both targets, and the second piece did not remove the tail as the model had predicted. The tail is 1 to
1.5 s and comes almost only when a lane's disk fails, so blaming the journal disks does not explain all of it. Next to try: trace the
links on real processes after a lane change, keep journal disks from being targets (a quarter of their repair bytes), and
start their ranges first.

The plot, drawn last, suggests where the p99 is lost. In the first final run, the write p99 was 8.7 to 9.0 ms in each full second
after the first two, and 20 ms in the second around the fault. A slower start of the read budget was not tried.

Real `spread` at half the size, on 12 shared cores, stayed far from the model: a median of 171 s. Its busiest sender had 1.23
times the mean in a cluster's first failure and up to 1.77 later. Ranges that earlier rebuilds had split may skew the
benchmark's fill; that was not checked. With real figures like these, a map with balanced pairs deserves another look.
