# The control plane with thousands of gateways

## Problem

The leader sent everything to everyone from one thread, and had run with at most 47 gateways. The targets, at 200 machines with 1,600 gateways
and at 1,000 with 8,000: a leader under 2 cores, a change of leader under 5 s, and all gateways serving 60 s after a power loss.

The first two hold at 200 machines. **The power loss does not, and in two of four runs it did not end.** At 1,000 machines nothing is shown.

All stand-in figures are single runs on a 32-core VM with a load average of 30 to 80 from other work, with one etcd member.

## Before

| At a0a7b07, 200 machines, stand-ins | |
|---|---|
| First start of 1,600 gateways | After 120 s the leader had sent 1.9 GB of about 69 GB of maps, and no gateway served. The stand-ins' own handshakes were a bottleneck too, and were moved to threads only later. |
| The same without the map | After 120 s 1,540 served, and 85 live ones had been fenced. |

So the old code's change of leader was never reached. The estimates for it stayed estimates, and the changes below were not measured one by one.

## Design

| Cost | Chosen | Rejected on paper |
|---|---|---|
| The map: 215 MB for each of 8,000 gateways | Pages by version interval, which stay valid at any age. Nodes cache them for a minute, in 32 groups whose first machine serves the others. | A replica on every node: 215 GB from the leader. One node per page: 1,000 connections per gateway. |
| All disks to all gateways in each term | A digest per 32 disks, over `used_bytes` in steps. A change of leader then sent 65 KB to 2.2 MB in all, where one copy for each gateway is about 170 MB. | A durable cursor, which makes each change of usage a write to etcd |
| A new leader loads 421 MB in 5 to 19 s, although with 8 parallel requests | Standbys follow the history. Loading then took 0.45 to 0.83 s. With 1,000 machines and roots of 64 bytes it took 1.6 s, and 8.9 s while 8,000 gateways connected. | Reading etcd again after each election to verify the copy. Comparing etcd's revision with `write_count` finds a foreign write for nothing. |
| Each adoption and each client rewrites a record of 9 KiB | A log of attachments, and moves in batches | Pages of owners by volume ID, which random order rewrites too often |
| 8 polls per gateway and second | An interval that grows with the journals | Long polls, which need keepalives at about the same rate |
| A stopped leader: 12.3 s until the last gateway was answered | Connections to standbys stay open, and a controller that timed out is skipped until it answers a probe: 3.4 s | Skipping it for a fixed time, which silences a gateway under a leader that is only slow |

The profile found what no estimate had. Each request called `get_summary()` to learn whether a map exists, which scans all disks while a scan
or a restart check is pending: 61% of the leader's thread at 1,000 machines. Opening a journal scanned all disks, journals and gateways.

## Separate machines

253 VMs joined by tunnels: 3 with etcd and a controller, 200 one-core nodes with 12 sparse disks of 2,500 MiB (960,000 ranges), and 50 with 32
gateways each. Each of those ran `strew_load --preset cloud --rate 128 --reconnect` on 800 volumes of 4 MiB, of which 96 were filled. The median VM
used 87% of its cores, tunnels included. Then one disk file was truncated, the leader was stopped, and all nodes and controllers lost power
while the gateways were killed. The generators stayed up, so all 40,000 guests reconnect as soon as a gateway listens.

### The first try found three crashes

| Symptom | Cause |
|---|---|
| The leader crashed as the gateways started | A large response that waited 50 ms for its client deactivated credit that it did not hold. |
| About 20 gateways crashed, and 5 were fenced every 7 s. The one that was examined could no longer connect. | The lookup of a host name woke a bulk thread's task from the main thread. |
| One gateway crashed in `count_healthy` | By reading: lanes were sorted by a key that depends on the clock. `LaneSetTest` later reproduced the crash. |

With host names an idle gateway also took 600 MB, against 280 MB with IP addresses. The likely cause is a heap segment for each lookup's thread.
Lookups are now limited to 4 at a time; the later runs used IP addresses, so that is not confirmed.

Filling all 40,000 volumes at once, with one 2 MiB write each, failed most writes with ENOSPC: connections timed out while each one-core node had
about 3,200 handshakes to do. That is not fixed. The later runs filled 4,800 volumes.

### The two whole runs

| | At 651f81a | At 467a0fc |
|---|---|---|
| Disk failure until the last commit | 4.7 s (11 MB) | 5.6 s (14 MB) |
| Stopped leader until the next has loaded | 2.3 s, no second change | 2.5 s, no second change |
| Median write before, in the rebuild, and in the change of leader | 7.4, 8.4 and 7.7 ms; no error. The longest request was 1.9, 2.1 and 0.7 s. | No report: the generators did not end |
| Power on until the state is loaded | 10 s | 27 s. That leader resigned at 40 s. |
| First and last journal opened | 35 and 80 s | 69 and 82 s |
| All takeovers finished | 95 s | 353 of 1,600 at 125 s. At 180 s, when the run was stopped, the leader did not answer `strew status`. |
| Reads | No wrong block in 898,471 requests on 49 generators; the report of the 50th was not collected. A final read of every block on all 50 was right. | Not checked |
| Errors besides lost connections, all after the power loss | 7,976 ENOSPC and 12 EIO, from timeouts | 6,187 logged by 125 s |

Both binaries were built shortly before those commits were rebased, and lack a few unrelated ones. With stand-ins the power loss took 158 s in an
early version, and did not end within 200 s at 651f81a. A stand-in that is fenced retries for ever, so that run could not have ended.

### A wrong guess

The first run stalled twice for over 20 s. That matched the two passes of the check of restarted disks, which a profile had shown at half of the
leader's thread. 467a0fc bounds that check's replies, and keeps background work from using up the requests' share of an iteration. The next run was
worse. One run on other VMs does not tell whether that change or the slower load from etcd made it so.

The logs of both runs show `rpc_request_refused` during the first stall. In the second, unfinished requests filled the leader's 512 MiB, `LocateVolume`
was the most frequent refused method after probes, and node heartbeats were refused too. By reading:

- The limit on a gateway's calls depends on the number of journals, which is 0 until its first view arrives. So it is off exactly when 40,000 guests
  each retry a lookup about once a second. A gateway now assumes 2,048 until then, which has not run at this size.
- The leader keeps a request whose caller has timed out, without a deadline while etcd commits.
- Heartbeats have no priority over lookups, although the lookups wait for the holders, and so for the nodes.

The second stall, from 110 s on, had no refusals. The leader's heap reached 3.8 GB, after 22,592 damage reports, and it had counted
`repair.unrecoverable_chunk_found` 3 times. It is undiagnosed, and whether those chunks were only interrupted writes is unknown.

## Next

[The leader's admission](leader-admission.md) has since done the first three.

1. One call at a time until the number of journals is known, and a bound on waiting requests that exempts heartbeats. The stand-ins' guests must
   connect before the takeover, as real ones do: they hid this.
2. Profile the second stall.
3. After a power loss `RepairCleaner` scans the whole map twice for each disk.
4. Healthy VMs were marked slow over 60 times per run, which makes gateways replace lanes.
5. The rebuild on 1,000 separate machines was not repeated.
