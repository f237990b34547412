# No slow part sets the pace

## The problem

A rebuild waited for its slowest participant in four places: the measurement of ranges, each task's listing of all 12 members, the
reads, and the share of the plan that a slow target had. Only a disk whose requests took over 0.5 s counted as slow, so a capped link
or a wrong MTU was never named, and kept receiving chunks.

## How to measure

| Option | Verdict |
|---|---|
| Fixed limits | What we had. At a thousandth of the reference bandwidth they mark healthy disks, and at full speed they miss a tenfold slowdown. |
| The latency of real transfers alone | Rejected on paper. With a fixed amount of work in flight, the queue gathers at the busiest healthy machine. An avoided machine also gets no transfers that could clear it. |
| Probes alone | Rejected on paper. A 10 Gbit/s link that runs at 1 Gbit/s adds under a millisecond to a probe, and still makes a rebuild several times longer. |
| Late repair reads and probes, each only against a machine that moves less than a third of what its peers move | Chosen. A long queue with a high rate is a hot spot, and with a low rate a slow part. |

Disks are measured on their own node, by busy time and not by latency, because busy time does not grow with the queue. The leader
assigns each probe in its heartbeat reply. The first design rotated over all peers, which at 1,000 nodes would open a connection for every
probe, so each machine probes a fixed 8.

False alarms that runs found, in order:

| Alarm | Cause | Fix |
|---|---|---|
| 16 in one healthy simulated rebuild | The rate summed both directions, so a machine with one saturated direction seemed to move less than half of its peers' | Use the busier direction: 8 were left |
| 6 when all links were throttled at once | Some machines' medians moved a second before the cluster's | Compare each probe with those of the same second |
| A healthy disk under real client load, which then took no part in a short rebuild and failed `test_rebuild.py` | Probably a few reads between large writes were charged the writes' time | Judge only a kind that has at least a fifth of the bytes, and only after 0.1 s of evidence |
| 2 at the start of a rebuild | A lost heartbeat took its byte counts along | Late reads count only while heartbeats are regular |
| In 3 of 12 further seeds, at the start and the end of the rebuild | The suspect's average rate lagged behind a burst, and old probes were compared with the peers' new speed | Use its peak rate, the peers' rate at the time of the probe, only received repair bytes as their rate, and a third instead of a half: 0 of 24 seeds. The tables below predate this. |
| 2 of 200 machines in the `spread` profile, before the previous fix | Probably one saturated disk, on a machine whose link had little to do | A late read from a busy device does not count against the machine. `spread` was not run again. |

One miss: I first cleared a machine's evidence when it became silent. A link at 23 KB/s is silent half of the time, so it was never marked, and
became a target again whenever a heartbeat got through.

### Disks that only vary, and light loss

On 24 VMs, 11 of 48 virtual disks were marked in 95 s without a fault. A separate program on each VM showed that they were not wrong measurements: its
synchronous writes took 0.4 to 6.5 ms in means of 3 s, with a median near 0.9. But so wide a population has no outlier. Disks are now compared with the
upper quartile, and less than a tenfold excess must last 7 s. The same VMs then had no mark in 115 s of a similar load. The two changes were not measured separately.

| Found by | Defect | Fix |
|---|---|---|
| `OverloadTest` | The reference for reads was 12 s old, from before the load, because few disks had enough reads to renew it | It expires after 2 s |
| `OverloadOfOneGatewayTest` | Half a second of queue in a device made it `suspect` | The bytes that it completes meanwhile extend the allowance |
| VMs | A link with 15% loss was named after 61 s, and one with 5% not in 25 s: too few of 8 short probes meet a loss | After one very late probe, each adds 32 empty requests. 4% is named within 9 s in the simulator, and 5% after 11 s on 200 VMs. |
| `NoMachineIsSlow` | With those requests, a machine was marked at the end of a healthy rebuild | A machine that receives repair traffic gets none |

On 200 VMs, 4 machines without a fault were marked 5 times in 4 minutes, with probes of 14 to 20 ms against 2.9. Whether their hosts were busy was not measured.

## The rebuild

Targets do not pull work from a shared queue. A range can go only to machines outside its layout, and the planner's bound on each disk needs
the whole plan. A target is already recorded only when its node has a free slot, so planning its backlog again gives the same effect.

Simulated seconds for 24 machines with links of 300 KB/s, one seed (`slow_machine_test.cc`). The healthy rebuild takes 31 s. The fault starts
8 s into it, except in the first row. "Never" is over 280 s.

| Fault | None of the three | Without detection | Without replacing targets | Without optional listings | All |
|---|---|---|---|---|---|
| Link at 1/13, from before | never | 41.8 | 37.9 | 37.2 | 36.7 |
| Link at 1/13 | never | 39.8 | never | 39.3 | 37.6 |
| Packets over 1,500 bytes dropped | never | never | never | 37.1 | 35.8 |
| Disk at 10 KB/s | 231.0 | 34.7 | 97.1 | 47.2 | 36.0 |
| Frozen | never | 42.9 | never | 41.2 | 42.8 |
| Cut off from half of the nodes | 138.8 | 115.8 | 116.0 | 39.9 | 35.8 |

At this scale the slow link also makes its machine silent, and the slow disk is `suspect`, so those rows understate detection.

A replaced target keeps the chunks below the position that its task last reported: the range is split there and the lower part
committed. With a target frozen at 25 of 41 s, that saved 0.5% of the lost bytes. It is bounded by one machine's share, 4.3% of 24.

A wrong guess: that the hedge timer would free the reads in flight. It is a multiple of the time that the other 8 reads took, which
behind a 48 MiB queue on a slow link is minutes. A run on real processes stood at 99% after 209 s, where 71 s was healthy. Reads now also compare
their disks with the leader's marks, which arrive with each poll of a task.

`make bench-slow-machine BENCH_OPTIONS="--lost-mib 400 --seconds 5 --during 3"`, one run on a busy host:

| Fault | Rebuild | Client p99 in it | Written per lost byte | Busiest disk over its share |
|---|---|---|---|---|
| None | 36.8 s | 344 ms | 0.998 | 1.08 |
| Link | 1.55x | 1.62x | 0.998 | 1.43 |
| Large packets | 1.75x | 1.43x | 1.000 | 1.42 |
| Disk | 1.08x | 1.17x | 0.998 | 1.42 |

## Separate machines

24 VMs of 2 cores with 2 disks on tmpfs, TLS, an MTU of 9,000, 2,000 client requests per second, and about 110 MB lost. The network
is tunnelled, and speeds vary between VMs. Each cell is one run. The new build also has bulk threads and the faster cipher, and it ran first.

| | 0.1.0 | Now |
|---|---|---|
| Healthy rebuilds | 1.36 and 1.14 s | 0.59 and 0.60 s |
| One link at 30 Mbit/s | 6.46 s, not named | 0.85 s, named |
| Read p99 with that link, and without | 10.8 and 7.4 ms | 8.4 and 6.8 ms |
| One machine drops packets over 1,500 bytes | not done after 30 s, not named | 1.22 s, named |
| Read and write p99 in the first second after 35 s without repair, from 7 and 11 ms | 86 and 119 ms | 16 and 13 ms |
| The same in each cluster's first rebuild | 80 and 115 ms | 68 and 70 ms |

I did not find the cause of the last row. The first use of the VMs' memory is a guess. With dropped packets, health was still
`degraded` 27 s after the fault began, for incomplete journal batches and for a holder of the control log on that machine.

200 idle nodes on one host, with 40 standby connections each, used 4.5 cores while they connected and 0.8 afterwards, heartbeats included.
A slow link, a wrong MTU and a starved processor, all at once, were marked within 4.5 s, and no other machine was.

## One reconstruction engine

`FragmentRead` and `ChunkRebuilder` each had source states, a planner and a decode loop. `Reconstruction` now has those once. What differs
stays in the two subclasses: where a fragment's copies are, and when a read is late. A client needs a percentile and a budget,
and repair the times of the same stripe. A healthy read allocates no plan. In three alternating runs of 4 KiB reads on a busy host, the
read path had 5.5, 7.1 and 4.5% of the gateway's samples before, and 4.8, 5.0 and 5.3% after.
