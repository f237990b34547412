# Runs on separate machines

One host cannot show real power loss, links that are capped from outside, or a thousand kernels. These runs used VMs joined by
tunnels. [performance-0.1.0.md](performance-0.1.0.md#separate-machines) has the hardware and the figures that hold.

## Method

Every role was started with the commands of [cli.md](../../docs/cli.md#separate-machines).

| Step | Command |
|---|---|
| Even fill, on each gateway | `strew_load --preset fill --sizes 4M --depth 2 --state FILE URI...` |
| Load during a rebuild | `strew_load --rate R --sizes 4K,8K,16K --write-percent 75 --pattern zipf --uniform-read-percent 50 --state FILE URI...` |
| Peak load | `strew_load --sizes 4K,16K,64K --write-percent 75 --pattern zipf --depth 16 --state FILE URI...` |
| Disk failure | `truncate -s 0 DISK_FILE` |
| Time | `strew status --json` every 0.1 s, from the last poll without the failed disk until health is `ok` |

## Thirty minutes of faults

At a8dfa02, the Debian package was installed by [the deployment guide](../../docs/deployment.md) on 16 storage machines, 3 control
machines and 2 gateways, with TLS on NBD, RPC, the API and etcd. The VMs have no running systemd, so each unit's `ExecStart` line was
run directly as the unit's user, and the disks and etcd's directory were on the file system whose unsynced writes a power loss drops.

| Faults | 70 in 30 minutes, 54 of them drawn at random: power loss, pauses of up to 50 s, partitions (one-way, split, control plane), 5 storage machines and 1 gateway replaced by empty ones, and 3 power losses of all 21 machines, two of them 13 s apart |
|---|---|
| `strew_load`, 4 volumes through both gateways | 897,000 requests answered and no wrong block. The only errors were lost connections. A final read of every block was right. |
| The independent check, 2 volumes | 499,459 requests, no violation, and no error but lost connections |
| Afterwards | Health `ok` unaided; `strew verify` found 1,547 chunks whole |

The same cluster was then upgraded to 45a3256 one machine at a time, under the independent check, and took 7 more faults, one of them
a power loss of all machines: 128,996 requests and no violation.

An earlier run at 1e965bd, without TLS, also returned no wrong block in 1,064,000 requests. In this power loss, `O_DIRECT` writes stay
and no 4 KiB block tears, so torn and dropped sectors are tested only by the simulator.

## Rebuild on 50 and 200 machines

| Commit | Fill | Code | Lost | Seconds on 200 machines | Read per byte | Client p99 of the median gateway |
|---|---|---|---|---|---|---|
| 78a900d | 1 MiB writes | Clay | 0.75 GB | 6.8, 7.7, 8.6 | 3.6 | 141 / 168 ms |
| 78a900d | 4 MiB writes | Clay | 0.68 GB | 5.0, 5.0, 4.8 | 2.75 | 150 / 123 ms |
| 78a900d | 4 MiB writes | Reed-Solomon | 0.76 GB | 11.3, 10.8, 10.7 | 8.0 | 199 / 143 ms |
| 20b8afb, with TLS | 4 MiB writes | Clay | 1.29 GB | 12.0, 9.4, 8.7 | 2.8 | 655 / 885 ms |
| 20b8afb, with TLS | 4 MiB writes | Reed-Solomon | 1.29 GB | 25.1, 17.7, 18.6 | | 410 / 639 ms |

- The first fill was a mistake that showed something real. A sequential writer with 1 MiB requests at a low depth leaves 1 MiB
  chunks, which Clay repairs from 3.67 bytes per byte until GC has merged them.
- The last row's times are from the leader's log. Its first rebuild ended a second before the next failure, too late for the poller.
  The p99 of the last two rows covers 23 of the 40 gateways.
- The first rebuild of a cluster with TLS took 3 to 7 s longer than the later ones. It opens a connection between nearly every
  pair of machines; that this is the cause was not confirmed.
- p99 is three to seven times worse at 20b8afb. TLS, the larger loss and the repair tuning between the commits were not separated.
  The built-in throttle does not show this, and a link that takes 12 ms per packet cannot meet 10 ms in any case.
- The second and third Reed-Solomon rebuilds on 50 machines were slower than the first (71 s and more, against 55 s). The cause is unknown.

## 1,000 machines

At 9b92b4b, 950 nodes registered within 15 s, the map of 160,867 ranges took 2.7 s, and 47 gateways wrote 197 GB in 100 s.
These tunnels delay the first packet between two machines by up to seconds when many start at once, which a rebuild does.

| Failure | Result |
|---|---|
| First | 471 machines were silent for 1 to 4 s. The mass-silence rule held, and no healthy disk failed. The rebuild took 7.3 s, read 7.4 bytes per byte, and put 3 fragments on one disk. |
| Second | 3.4 s, 2.76 bytes per byte, at most one fragment per disk |
| Third | Not ended when the run stopped 20 s later. About 20 machines had lost their tunnel to one other, which still reached the leader. A test of that case found that a task only ever ran on its target ([bugs.md](../bugs/bugs.md)). The run was not repeated after the fix. |

No request failed. Three of the 47 generators reported foreign blocks. On exactly those three, the fill was still running when the
measurement started, so there was no state file, and the second generator expected another volume tag. The other 44 read no wrong block.

## Slow parts, racks and the loss of a machine

VMs of 2 cores with TLS, an MTU of 9,000, disks on tmpfs and an even fill. Caps and loss were applied from outside. The tunnels use the VMs' cores, and
speeds vary between VMs by up to 2. Each figure is one run. A p99 is that of the median gateway in one second, for reads and writes. No request failed or was wrong.

| 24 machines of 4 disks, with the rebuild path of a0a7b07 | Lost, MiB | Seconds | Read per byte | p99 before, and during |
|---|---|---|---|---|
| Two disks of two machines | 780 | 2.2 | 2.86 | 7 / 8, and 15 / 15 ms |
| All disks of one machine | 1,680 | 6.2 | 3.70 | 11 / 7, and 21 / 15 ms |
| MTU 1,500, 2 virtual disks per machine | 311 | 2.5 | 2.79 | 14 / 22, and 19 / 21 ms; worst second 29 / 25 |
| Links of 100 Mbit/s | 404 | 5.8 | 2.75 | about 14, and 50 ms |
| Links of 18 Mbit/s | 430 | 42.8 | 2.76 | about 11, and 200 ms |
| That, and one link at 1/13 from 8 s on | 438 | 76.4 (1.8x) | 5.3 | |
| That, and 15% loss on one link instead | 446 | 48.9 (1.14x) | 2.76 | |
| 8 racks, links of 70 Mbit/s, 10 Mbit/s between each two racks | 450 | 33.0; the roofline is 17 | 2.75 | 1 to 2 s in the first 5 s |

A cap for each pair of racks is stricter than one uplink of the same sum. On capped links the p99 is the link's minimum window.

| 200 machines of 2 disks, with the rebuild path of 6999885 | Lost, MiB | Seconds | Read per byte | p99 before, and in the worst second |
|---|---|---|---|---|
| One disk | 633 | 0.7 | 3.36 | 15 / 12, and 15 / 16 ms |
| Both disks of one machine | 1,281 | 1.3 | 3.38 | 10 / 10, and 20 / 18 ms |

Four of those nodes had crashed at their start and two hung, which explains the reads above 2.75. The one crash that was examined fits the race in resolving
host names that 651f81a fixes. Their disks failed during the rebuilds on capped links that followed, so those are void.

| Clients only: the median second over that before the fault | 24 machines | 200 machines |
|---|---|---|
| One link at 30 Mbit/s | 1.27 / 1.20; named after 4 s | 1.06 / 1.13; named after 3 s |
| 5% loss on one link | 1.48 / 1.27; not named | 1.15 / 1.15; named after 11 s |

On 24 machines, reads had a p99 of 33 ms in the first second of the slow link.

## What only these runs found

- The HTTP API's listen backlog of 5 ([bugs.md](../bugs/bugs.md)).
- etcd logged a warning for each of a controller's requests over TLS, several per second, because libcurl sends `Accept`.
- The independent check's recorder leaked its buffers, and was killed after 11 minutes on an 8 GiB machine.
