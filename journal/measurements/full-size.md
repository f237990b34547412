# The main job with 1,600 gateways

## Question

Does the user's cluster, with 200 machines, 2,400 disks, 1,600 real gateways and 40,000 volumes, take 300,000 checked IOPS and a disk's rebuild without a failed request or the takeover of a live gateway?
If not, what breaks first? [Both earlier attempts](where-the-time-goes.md#pushing-it-until-it-broke) collapsed in the fill, and the changes that followed them have never run at this size.

One host cannot answer that: the gateways alone need over 500 GB, and have 320,000 connections. The smallest cluster has a VM of 3 cores for each machine, 50 hosts of 8 cores with 32 gateways each, and 3 controllers.
Six VMs checked the scripts first, and found that `start-node` passed an empty `--rack`, which the command line now refuses.

## Method

[`bench.multi_host`](../../docs/benchmarks.md#separate-machines) on 253 AMD EPYC VMs with 1,018 cores. TLS and encryption at rest are on, the disks are on tmpfs, and the map has its 960,000 ranges.
There are 1,600 gateways with 26 attached volumes each, and 100 more that read the data under repair. 25 volumes of each gateway have 1 MiB and get checked requests of 4 to 16 KiB, 75% writes.
The hosts' first writes were paced at 30 MB/s each (`--hot-rate 60`). A dead disk holds 5.1 GB instead of 8 TB, so fixed times weigh 30 times as much in run A as in a rebuild of 88 s.
The VMs are joined by tunnels that use their own cores, and an idle round trip takes 2 ms or more. So these runs judge neither 10 ms nor the real rate. Each figure is one run.

The second cluster's load missed its rebuild by a mistake in the schedule, so a third one repeats it: does the changed code serve 300,000 IOPS *during* a rebuild?
