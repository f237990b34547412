# The main job with 1,600 gateways

## Question

Does the user's cluster, with 200 machines, 2,400 disks, 1,600 real gateways and 40,000 volumes, take 300,000 checked IOPS and a disk's rebuild without a failed request or the takeover of a live gateway?
If not, what breaks first? [Both earlier attempts](where-the-time-goes.md#pushing-it-until-it-broke) collapsed in the fill, and the changes that followed them have never run at this size.

One host cannot answer that: the gateways alone need over 500 GB, and have 320,000 connections. The smallest cluster has a VM of 3 cores for each machine, 50 hosts of 8 cores with 32 gateways each, and 3 controllers.
Six VMs checked the scripts first, and found that `start-node` passed an empty `--rack`, which the command line now refuses.
