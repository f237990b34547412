# The main job on 1,000 real nodes

## Question

The control plane was measured at 1,000 machines with stand-ins that store nothing. With 1,000 real node processes, 12,000 disks and the full map of 4.8 million ranges,
does a dead disk's rebuild keep P7 under checked client load, how far is it from its limit, and is every answer right? One host cannot run that: the idle nodes alone take 240 GB.
The smallest cluster has 50 VMs of 4 cores with 20 nodes each. 60 nodes on loopback checked the scripts first.

## Method

[`bench.multi_host`](../../docs/benchmarks.md#separate-machines) on 57 AMD EPYC VMs with 256 cores: the 50 of the nodes, each labeled as a rack, 3 controllers with etcd, and 4 hosts with 8 gateways and 2 loaders each.
A node has 12 sparse files of 4 GiB on its VM's one virtual disk, one bulk thread and no further latency thread. TLS and encryption at rest are on. Only the failing disks' ranges are filled.
`strew_load` checks every answer of 1,600 IOPS of 4 to 16 KiB, 75% writes, to 256 volumes, and of 80 reads a second of the data that is being rebuilt. Each figure is one run.

**A node has a fifth of a core, and the VMs' tunnels take about as much processor time as the nodes.** So these runs judge balance and correctness, and neither the rate nor 10 ms. There are 40 gateways, not 8,000.

## Results

66ce19cf without 75841725, which gave the pages of the map their own request class.
The first disk failed 10 minutes after the start, when the nodes had opened all their connections.

| | Unthrottled | Links of 5 MB/s, disks of 1 MB/s |
|---|---|---|
| Rebuilt, MB | 2,745 | 2,716 |
| **Fault until no range is degraded** | **8.1 s** | **10.7 s: 7.2 times the links' limit of 1.5 s** |
| The leader knows; half of the machines have a task | 0.5; 1.3 s | 0.4; 1.5 s |
| Half; 90% of the bytes are stored | 5.5; 6.7 s | 7.1; 8.8 s |
| Disks read; written, of 12,000 | 10,518; 5,192 | 10,683; 5,139 |
| **Most fragments on one disk; P7 allows 2** | **2** | **2** |
| Busiest receiver; sender, over the mean | 1.73; 2.00 | 1.68; 1.90 |
| Bytes read per byte | 3.8 | 3.5 |
| Machines named as slow in those 20 s | 51 | 24 |
| A node sends; computes; waits for a core | 1.7 MB/s; 0.06 cores; 0.8 threads | 1.2 MB/s; 0.06; 0.7 |
| p99 of reads; writes before, ms | 86; 54 | 74; 71 |
| During the rebuild | 385; 133, and 999 in a host's worst second | 115; 209, and 754 |

No request failed or was wrong. Afterwards all 42 GiB were read back and were right, and `strew verify` found 10,932 chunks whole in 220 s. A p99 is that of a host's median second.

- **The VMs set the time.** The links carried a quarter of their rate, and without the throttle the rebuild was only a quarter shorter. The VMs were 70% busy, and lost another 8 to 10% to their hosts.
- **P7 holds at its bound, and only by its floor.** A disk's share is 0.43 fragments, so one fragment counts as the share. The report prints 2.02 for two, since it divides stored bytes, with their checksums, by 512 KiB.
  A machine rebuilds only 5 fragments, so the busiest machine says little about a full disk.
- Health was `ok` after 129 s, with 70 s for the map, against 69 and 44 s on the first cluster. Whether slower VMs or the code caused that was not separated.
- Serving 40 gateways, the leader took 0.8 cores.

## The first cluster, at b0c0ed43

All nodes had registered 7 s after the start. The map took 44 s, and health was `ok` after 69 s. The leader had 0.9 GB, a gateway 530 to 570 MB, and a node 235 MB, or 290 MB with all its connections.

| Failure | First | Second | Third |
|---|---|---|---|
| Seconds since the nodes started | 220 | 325 | 775 |
| Throttle | Links of 5 MB/s, disks of 1 MB/s | None | None |
| Rebuilt, MB | 2,174 | 2,176 | 4,200 |
| **Fault until no range is degraded, s** | **22.4**; the links' limit is 1.2 | **12.5** | **8.2** |
| Bytes read per byte | 6.1 | 4.8 | 3.07 |
| Disks read; written | 10,929; 4,104 | 10,824; 4,116 | 7,707; 7,887 |
| Most fragments on one disk; P7 allows 2 | 2 | 2 | 2 |
| Busiest receiver; sender, over the mean | 2.12; 1.87 | 2.29; 1.95 | 1.56; 3.05 |
| Machines named as slow meanwhile | 222 | 96 | Not recorded |
| `libcrypto` in a VM's profile | | 25% | Not among the first nine, so under 2% |
| p99 of reads; writes before, ms | 326; 80 | 47; 37 | 65; 70 |
| During the rebuild | 1,032; 180 | 240; 112 | 201; 162 |

No request failed or was wrong. After the second failure, `strew verify` read 51.5 GiB in 251 s and found no problem, and a read of every block was right on three hosts. That of the fourth was cut off at 99.8% by a mistake below.

**The first two failures came too early.** A node [opened its connections](../../docs/slow-machines.md#connections) to two machines per second, which took 500 s at this size ([since fixed](../bugs/rebuild-waited-for-handshakes.md)). Before that, a rebuild began with about 250 handshakes per node,
with the [P-384 that these hosts prefer](../design/cipher.md), on a fifth of a core. In the first run, a sampled node's tasks waited 6 s for their first read. Senders then looked slow, and were read around at 8 bytes per byte.
A real machine has at least 40 times the processor, and a real rebuild lasts minutes.

**The rule for [slow senders](../design/slow-senders.md) named a fifth of the machines.** In the first run it named 182 machines, some of them at 0.9 to 1.0 of the median rate. Its cost of avoiding one more machine tends to zero as the avoided ones approach a fifth of 1,000,
and it assumes that the others can carry the extra bytes, which 20 nodes on one saturated VM cannot. It has [since been corrected](../bugs/healthy-senders-were-named-slow.md). With open connections, rebuilds read 3.1 to 3.8 bytes per byte.

## Mistakes

The two clusters took about 135 core-hours.

- The third failure's data was written at 60 MB/s into one machine's ranges. That machine was avoided as slow and had to catch up, and the data lay on fewer source disks, which probably explains its sender of 3.05.
- Restarting the loaders for that fill broke the connections of a read-back that was still running.
- On loopback, 6 hosts were 6 racks, so only the failed disk's own rack could take a fragment. The busiest receiver's 6.1 times the mean first looked like a bug in the planner.
