# Paced transfers under jitter

## Problem

A link's window is its rate times the lowest latency plus 2.5 ms. Jitter raises the mean latency above that sum, so each sample shrinks the
window, down to its floor of 448 KiB. With 6 ms of jitter in each direction that is 30 to 40 MB/s on any link.

Forwarded writes also failed with ENOSPC ([acceptance check](../measurements/acceptance-check.md#forwarded-writes-under-jitter)). That was a second defect: a
contended token expired after 500 ms, so a write whose transfer took longer was refused in every attempt. Making those writes unpaced only hid it.
Each refusal now doubles the lifetime of the volume's tokens, up to 8 s, and the writes are paced again.

## Options

To one machine, the queues that others cause look like jitter. Any allowance for jitter can therefore feed on itself.

| Option | Verdict |
|---|---|
| The mean or the maximum of the probes as base latency | Rejected on paper. A probe meets the peers' queues, which then grow without bound. A stream delivers in order, so loaded pieces meet twice the mean jitter of a probe. |
| Measure jitter only on an idle link | Rejected on paper. It misses jitter that starts during a rebuild. |
| Always grow while the rate grows | Rejected on paper. On a shared uplink every machine gains by growing, so the queue reaches its cap. |
| Start only from a window that has collapsed, and keep the allowance only if the rate rises by a quarter | Chosen (`JitterAllowance`) |

Two ways to end an allowance, in `LinkPacingTest` with 6 links of 125 MB/s:

| | MB/s under jitter | Client p99, from 11.4 ms when idle | p99 in the 12 s after the jitter ends |
|---|---|---|---|
| Suspend it after each probe | 94 | 15.3 | 9 to 19 ms |
| Let it decay until the rate collapses (chosen: it needs no probe) | 92 | 14.0 | 17 to 21 ms |

Neither ends it while every link stays saturated: a link whose allowance has ended collapses under its peers' queues, and starts another. Four other
thresholds changed nothing. So after jitter, up to 25 ms of queue can remain until the saturation ends.

## A wrong guess

The first version doubled the delay *beyond the base latency*, and started only near 192 KiB. It passed in the simulator and gained nothing on real
machines. There a piece is many packets, so the lowest latency probably includes most of the jitter, and the window sat at its floor instead of its minimum.
The allowance now doubles the whole latency.

| 24 VMs, MTU 1,500, 6 ms of jitter, each of 4 gateways writes 512 MiB | Seconds |
|---|---|
| Before | 26.5 to 27.4 |
| First version | 25.7 to 27.7 |
| Now | 5.5 to 7.5 |
| Without jitter, from a fill of 2 GiB | 5.6 to 6.0 |

Each row is one run. The first two had their disks on tmpfs. In `JitterTest`, writes keep 156 of 165 MB/s, and reads 234 of 248.
