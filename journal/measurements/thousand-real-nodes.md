# The main job on 1,000 real nodes

## Question

The control plane was measured at 1,000 machines with stand-ins that store nothing. With 1,000 real node processes, 12,000 disks and the full map of 4.8 million ranges,
does a dead disk's rebuild keep P7 under checked client load, how far is it from its limit, and is every answer right? One host cannot run that: the idle nodes alone take 240 GB.
The smallest cluster has 50 VMs of 4 cores with 20 nodes each. 60 nodes on loopback checked the scripts first.
