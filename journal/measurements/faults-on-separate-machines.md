# Large failures with real gateways on separate machines

## Questions

On one host a killed process keeps its unsynced writes, and its peers get a reset at once. So only separate machines can answer these:

1. Do clients see an error or a wrong block when a rack of 3 machines loses power, or while a whole machine is rebuilt and GC runs?
2. Is every acknowledged write there after a power cut that drops the unsynced writes of all nodes and of etcd?

The smallest cluster for both has 8 racks of 3 machines, so that one rack holds at most 2 fragments of a stripe.

## Method

b0c0ed43 and [`bench.multi_host`](../../docs/benchmarks.md#separate-machines), on 31 AMD EPYC VMs with 92 cores: 24 nodes of 2 cores with 4 disks of 1.5 GiB, 3 controllers with etcd, and 4 hosts with 8 gateways and 2 loaders each.
TLS and encryption at rest were on. 6 GiB were written first. `strew_load` then checked every answer of 2,400 IOPS of 4 to 16 KiB, 75% writes, to 256 volumes of 8 MiB, so GC ran throughout.
A round trip takes at least 2 ms through the VMs' tunnels. A power cut kills the processes and drops their unsynced writes, but keeps `O_DIRECT` writes and tears no block.
A silent loss is a partition first, so that peers get no reset. Each figure is one run, and ranges are over the 4 hosts.

## Results

| Fault | Failed requests | p99 of reads; writes, ms | Longest request | |
|---|---|---|---|---|
| None | 0 | 16 to 27; 37 to 59 | 93 ms | |
| A rack loses power, for 30 s | 0 | 13 to 16; 28 to 36 | 73 ms | |
| It returns | 0 | 13 to 17; 21 to 25 | 40 ms | Health was `ok` 4 s after the restart began |
| A rack is lost silently, for 15 s | 0 | 14 to 16; 26 to 29 | 87 ms | One host also ran `strew verify`, and had 44; 100 and 181 ms |
| A machine is lost silently, and `machine fail` rebuilds it | 0 | 23 to 24; 46 to 51 | 75 ms | 449 MB in 3.6 s. GC collected 163 chunks in the 17 s around it. |
| Power cut of all nodes, controllers and etcd; the gateways are killed | Lost connections only | | 17.2 s, with about as long an outage | The probed volumes answered **2.5 to 3.3 s** after the processes started |
| The same cut at 39% of the silent rack's rebuild; the gateways keep running | 0 | | 7.9 s, with about 5 s of outage | The rebuild ended unaided |
| 39 random faults in 4 minutes, under 4,000 IOPS | Lost connections only | | 13.3 s | Health was `ok` at the first look, about 30 s later |

The random faults were 16 power cuts of all nodes and controllers, 10 of them with the gateways killed, 4 of 21 nodes, 3 of the controllers, and 16 partitions of a rack, a controller or a gateway host. Several cuts hit the recovery from the previous one.

**No block was wrong,** in those 1.07 million requests or before. Every block was read back and was right after each of the last three rows, and `strew verify` found no problem after the first power cut and at the end.

## Noticed

- An idle gateway keeps a silent machine's disk in its journal, and status lists each such pair as a problem: 11 lines after the rack's loss. The gateways under load had replaced theirs.
- A machine that was declared failed, and then started again, had all its disks `up` within 20 s.

## Mistakes

- The logs were on the file system that lost its unsynced writes, so those of nodes and controllers begin at the last cut. A crash between two cuts would have gone unseen. No gateway logged one.
- In the random run, some restart steps overlapped, and their own probes of the volumes failed. The checked load and the final reads do not depend on those.
