# The acceptance check

The release needed a second [independent check](independent-check.md), written from the requirements and the manual alone, in which snapshots, GC,
rebalancing and the default code run during the faults. [The manual](../../docs/independent-check.md) lists its rules.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Linearizability | Search for an order; or compare intervals, which works when values are unique | Intervals. They take about 37 s for 540,000 requests, and fail differently from the first check's search. |
| Which errors are permitted | A list per scenario; or derive it from a fault log | The fault log. Faults can then overlap, and can be injected by anything. |
| P5 needs 12 machines, and P7 needs more | Two clusters; or one that grows | One that grows from 12 to 13 and 16, which also supplies the rebalancing. |
| Showing that GC ran | The gateway's event counters; or the record | The record. One volume's writes each replace 7/8 of the previous one, so no chunk dies by itself, and `stored_bytes` below their sum proves relocation. The counters agreed when read once. |
| Showing that Clay ran | The setting; or the record | Rebuilds read 2.9 to 4.1 bytes per byte, where Reed-Solomon reads 8. |
| A snapshot | One more read in the history; or an instant of its own | An instant. The manual lets it hold part of a write that later fails, which a read may not. |
| Fault times on separate machines | The injector's log; or a heartbeat file on each machine | Gaps in the heartbeats, which are killed and paused with the roles. Partitions and disk faults are logged by the step that causes them. |

## What it found

No run returned wrong data or lost a write.

| Finding | Found by |
|---|---|
| Without controllers, a gateway that forwards a volume accepted no new connection to it. The connect hung for the whole outage, while that gateway served the volume's other connections. | The stall rule, in every run |
| Without controllers, writes to a volume in mid-handoff get ENOSPC. The manual promised service without an exception. | The list of permitted errors |
| Without any fault, health was `degraded` in 68 of 158 samples. Every attach counted as incomplete writes. | Samples, when a rebuild seemed never to end |
| Connections to a deleted volume stayed open and got EIO. The manual said that they close. | Trying the manual's statements one by one |
| The manual gave two limits for API bodies, and promised connections on any gateway without controllers. | The same |

## Wrong guesses

- The first version judged only errors. The hung connects ended in success, so two runs passed with that defect in their record.
  It showed when the permitted errors were read one by one.
- The first stall rule accepted any fault during the request as its cause. A hang was excused by the next phase's fault in its last
  second. The cause must now lie in the first 10 s.
- The interval method was compared with an enumeration of all orders on 60,000 random histories of up to 8 requests. It flagged no legal one, and missed 34 of
  28,993 illegal ones, all with a failed write that a read observed. With a rule for that it misses 11, which have both a failed write and a trim.
- A pause of a random gateway stalled nothing, because an earlier takeover had moved every volume to the other one. The fixed phases now stop the owner.
- With 40 MiB on the failed disk, 13 machines reached 1.87 fair shares, since a share was three full fragments. The load now stores twice as much.

## Runs

The single machine had 4 cores for the cluster and the recorder, and a load average near 100. The separate machines were 22 VMs of 1 or 2 cores: 3 for
control, 16 for storage, 2 gateways and the recorder. Their faults included real power loss, three times of all 21 servers.

| Run | Commit | Reads and writes | Snapshots | Freed by GC | Busiest disk, 13 and 16 machines | Violations |
|---|---|---|---|---|---|---|
| Separate machines, 10 minutes | c853e26 | 527,000 | 467 | 1.9 GiB | 1.55, 1.42 shares | 8 hung connects |
| One machine, 13 minutes | 2dc5c97 | 515,000 | 467 | 1.9 GiB | 1.42, 1.30 shares | 5 hung connects |
| Separate machines, 10 minutes | d826d3f | 484,000 | 421 | 1.8 GiB | 1.48, 1.35 shares | None |
| One machine, 10 minutes | d826d3f | 442,000 | 347 | 1.9 GiB | 1.37, 1.39 shares | None |
| Separate machines, 10 minutes | 0c97ce8 | 537,000 | 378 | 1.9 GiB | 1.43, 1.37 shares | 1 hung reconnect ([bugs](../bugs/bugs.md)) |
| One machine | 0c97ce8 | | | | | Void: a build in a chroot killed the cluster's etcd ([bugs](../bugs/bugs.md)) |
| Separate machines, 10 minutes | 49005b6 | 482,000 | 421 | 1.9 GiB | 1.51, 1.34 shares | None |
| One machine, 10 minutes | 49005b6 | 444,000 | 373 | 1.9 GiB | 1.37, 1.29 shares | None |

At 49005b6 on separate machines, health was still `degraded` in 11 of 118 samples without a fault, under about one clone per second. The
likely cause, not confirmed, is a handoff or rollback whose chunks are checked. A gateway's power loss or partition stalled the
other gateway's clients for up to 7.2 s. Without a fault, no request took over 0.5 s.

## Runs with a volatile write cache

Fragments are now synced in groups, and the control state is on the nodes, so both checks ran again, together, on 20 VMs: 3 for control, 12 and later 14
for storage, 2 with two gateways each, and the recorders. Internal traffic, etcd and the first check's NBD used TLS.

A VM's power loss keeps `O_DIRECT` writes, which hides a missing sync. So 12 nodes ran with a preloaded library that clears that flag. As a control, a build
whose device sync does nothing left all three volumes unreadable after one power loss. Stubbing `fdatasync` was no control, because the sync uses io_uring.

The faults were power loss of nodes, each gateway machine, the control machines, all nodes, and twice all servers; pauses; three partitions; disk failures; a drain;
and a disk restored from a 75 s old copy. At the end all machines lost power, etcd and 4 storage machines were erased, and all data was read after `strew recover` (6 to 7 s).

| Commit | Requests | Snapshots | Busiest disk | Wrong or lost data | Result |
|---|---|---|---|---|---|
| 2613cfb | 970,000 | 460 | 1.38 shares | None | No promise violated. Two coverage rules failed: the plan lacked a second single and an isolated double disk failure. |
| 59ab550, with those two faults appended | 1,020,000 | 550 | 1.57, 1.42 shares | None | Failed: 16 writes got ENOSPC with all machines up, and progress fell 3 times. |

In the first run, the recorder's last scan stopped at a volume of the other check, and was repeated after the rebuild. Separate series of power losses of all 12 nodes
under load lost nothing: 10 at 2613cfb, where a script error left only one volume loaded, and 4 at 59ab550.

### Forwarded writes under jitter

In the last 70 s at 59ab550, the VMs became slower. Writes of 2.4 to 6 MiB through the forwarding gateway then failed after 20 s, while the owner's took at most 2 s.
The error named a takeover, although none ran. The first check's command permits ENOSPC at any time, so only a list of the errors by time showed this.
Adding 6 ms of jitter to the gateways' network reproduces it without any other fault:

| Forwarded writes | Through the second gateway | Longest write | ENOSPC |
|---|---|---|---|
| Paced (`Channel::kBulk`), no jitter | 16 to 19 MiB/s | 0.3 s | 0 |
| Paced, jitter | 4 to 13 MiB/s | 21 s | 5 in 40 s |
| Unpaced (`Channel::kForeground`), jitter | 14 to 20 MiB/s | 0.9 s | 0 in 42 s |

The likely mechanism, not traced: the paced transfer outlasts the 500 ms of a contended token, and the whole payload is sent again until the timeout.

[Both causes](../design/jitter.md) have since been fixed, and the first check now judges errors by the fault log.

### Smaller findings

- Two falls of the progress are a race in the recorder, which read the progress before a disk failure and the problems after it. The third is real:
  after a total power loss, repair showed `idle` and 1.0, and then 0.99.
- Disks without an injected fault were avoided as slow 10 and 15 times. Whether the VMs' disks stalled was not measured.
- The rotation of the cluster key works, and the old key, token and volume credentials are refused. The manual lacked the `chown` of etcd's new certificate.
- The steps for dm-crypt have not been run: the VMs' kernel has no device mapper.
