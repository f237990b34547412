# The main job with 1,600 gateways

## Question

Does the user's cluster, with 200 machines, 2,400 disks, 1,600 real gateways and 40,000 volumes, take 300,000 checked IOPS and a disk's rebuild without a failed request or the takeover of a live gateway?
If not, what breaks first? [Both earlier attempts](where-the-time-goes.md#pushing-it-until-it-broke) collapsed in the fill, and the changes that followed them have never run at this size.

One host cannot answer that: the gateways alone need over 500 GB, and have 320,000 connections. The smallest cluster has a VM of 3 cores for each machine, 50 hosts of 8 cores with 32 gateways each, and 3 controllers.
Six VMs checked the scripts first, and found that `start-node` passed an empty `--rack`, which the command line now refuses.

## Method

[`bench.multi_host`](../../docs/benchmarks.md#separate-machines) on 253 AMD EPYC VMs with 1,018 cores. TLS and encryption at rest are on, the disks are on tmpfs, and the map has its 960,000 ranges.
There are 1,600 gateways with 26 attached volumes each, and 100 more that read the data under repair. 25 volumes of each gateway have 1 MiB and get checked requests of 4 to 16 KiB, 75% writes.
The hosts' first writes were paced at 30 MB/s each (`--hot-rate 60`), and at twice that in the last cluster. A dead disk holds 5.1 GB instead of 8 TB, so fixed times weigh 30 times as much in run A as in a rebuild of 88 s.
The VMs are joined by tunnels that use their own cores, and an idle round trip takes 2 ms or more. So these runs judge neither 10 ms nor the real rate. Each figure is one run.

## The table

"Before" is 3c65a8cc, and "after" 13f66b45, on other VMs. Those of "before" lost 7% of their processor time to their hosts, and those of "after" 2 to 4%. **So the differences are no measured gain.**

| | A: links of 25 MB/s, disks of 5 MB/s, 6,000 IOPS. Before | After | B: unthrottled, 300,000 IOPS. Before | After |
|---|---|---|---|---|
| **Fault until no range is degraded, s** | 7.25 | **6.84** | 5.72 | **3.86** |
| **The limit, s** | 2.81 | 2.81 | At most 3.4 | At most 2.6 |
| Time over the limit | 2.6 | **2.4** | At least 1.7 | At least 1.5 |
| **Failed requests; live gateways taken over** | 0; 0 | 0; 0 | **93,232; 1** | **0; 0** |
| First task: half; 90%; last, s | 0.46; 0.47; 0.66 | 0.39; 0.39; 0.50 | 0.38; 0.40; 0.50 | 0.38; 0.38; 0.40 |
| Last source read | 5.9; 6.3; 6.9 | 5.4; 6.0; 6.4 | 4.6, then catch-up | 3.2; 3.5; 3.5 |
| Last fragment stored | 6.5; 6.7; 7.3 | 5.8; 6.2; 6.8 | 5.2; 5.7, then catch-up | 3.6; 3.8; 3.9 |
| Share of the bytes stored | 4.1; 6.0; 7.3 | 3.5; 5.3; 6.8 | 2.5; 4.2, then catch-up | 2.1; 3.1; 3.9 |
| Until 90% of the machines, receivers: own window full; waiting for senders; finished | 77%; 15%; 6% | 76%; 15%; 7% | 55%; 31%; 13% | 59%; 33%; 8% |
| Senders: no backlog; own window full; waiting for requests; only on disk | 67%; 24%; 3%; 5% | 64%; 24%; 6%; 6% | 58%; 10%; 32%; 0% | 50%; 27%; 23%; 0% |
| Computing: cores of a node; its VM with the tunnels | 0.43; 38% | 0.39; 38% | 0.52; 52% | 0.60; 59% |
| Sending, MB/s; disks busy | 11.9; 35% | 12.8; 37% | 14.4; 0% | 21.4; 1% |
| Bytes read per byte; busiest sender; busiest disk's share | 2.92; 1.25; 1.49 | 2.87; 1.21; 1.49 | 2.97; 1.30; 1.50 | 2.84; 1.20; 1.25 |
| Reads before the fault: median; p99, ms | 21; 58 | 15; 30 | 64; 209 | 33; 78 |
| During the rebuild; a host's worst second | 22; 108; 1,253 | 17; 79; 1,138 | 63; 188; 29,732 | 33; 84; 352 |
| Writes before the fault | 6.7; 24 | 4.2; 13 | 225; 655 | 70; 143 |
| During the rebuild; a host's worst second | 18; 52; 754 | 13; 45; 255 | 209; 541; 29,759 | 72; 139; 655 |

A's limit is 2.75 times the lost bytes over 200 links. B's is the same bytes at the rate that the mean machine received until 90% of them, 20 and 27 MB/s, since the tunnels' own limit is not known.
A latency is that of the median second of the median host. No read was wrong. After the last cluster's 56 s at 300,000 IOPS, every block of the 40,000 loaded volumes was read back and was right. The rebuilt data was only sampled, and `strew verify` did not run.
A gateway had at most 164 MiB, against 440 before [its huge pages were deferred](../design/gateway-memory.md).

## What it waits for

- **The receivers' windows, and no longer the tail.** The last tenth of the bytes takes 22% of the time in A, after 41% [at 88c12dd](where-the-time-goes.md). The links carry 59% of their rate, with the window at its minimum. [A larger one costs latency](../design/rebuild-tail.md).
- **The last ones** in B lost 10 to 15% of their processor time, against a mean of 4%, and had no more work. In A they were neither slower nor busier than the mean, and why their queues were longest is not known.
- **Clients wait for the tunnels.** In B of the first cluster, a gateway host's tunnel process took 0.95 of its one core, while the VM was half idle.

## What broke

| Cluster | Result | Cause |
|---|---|---|
| First, 300,000 IOPS | All 93,232 failures were on one host, and one of its gateways was taken over. Others had writes of 53 s without an error. | It lost five times as much processor time as a typical one. Its gateways [blamed the nodes, and reconnected](../bugs/burst-of-first-writes-failed.md). |
| First, 800 reads of 1 MiB at once on each host | They ran at about 20 MB/s, and some got EIO after 25 s. | Not separated from the tunnels. 64 plain TCP flows then gave 157 to 293 MB/s on 34 hosts, and at most 8 on the other 16. Reads of 64 KiB passed in the later clusters. |
| Second, 13f66b45 | One of 1,600 gateways was taken over just after they had all started, with at most one batch in its journal. The fill had no error. | Not known. |
| Second | 29 machines were called slow by their probes, against 3 in the third cluster. None was named by repair. | Probes took 17 ms or more, against 3. Those VMs lost 10% of their processor time. |

Creating the 41,700 volumes took under a minute. With all attached, the leader's thread was at 0.6 to 0.8 in the first cluster.

## Mistakes

The three clusters took about 690 core-hours, with one start that failed. The second was largely wasted: its fault times had passed when the slowest host ended its fill. So both disks failed at once, and were rebuilt in 12.9 s
while the load was still connecting. That load then ran for 17 s at 300,000 IOPS without a failure. The third cluster repeated the run, to have the load during a rebuild. Take the times after the fill has ended everywhere.
