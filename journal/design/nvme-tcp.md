# An NVMe/TCP target, and attachments

**Problem.** Stock OpenStack attaches neither NBD nor vhost-user. NBD also has no resize, no second path, and [no way to reject an abandoned write](../bugs/abandoned-write-behind-unsent-data.md).
NVMe/TCP has the first three, and its data phase solves the last. Debian has no SPDK, and the kernel's target needs a block device, so the target is our own.

## Late writes

A prototype in Python sat between Linux and two gateways. A proxy held write A on path 0, Linux repeated A on path 1 and wrote B, and the proxy then delivered A. Each case ran once.

| Path 0 | Linux repeats after | Data in the command capsule | Position first, then R2T |
|---|---|---|---|
| Is reset | 29 to 48 ms | A replaces B | B stays |
| Is silent | 12 s | A replaces B, unless a keep-alive timer has closed the path | B stays |

The keep-alive timeout is 5 s, so it does not cover a reset. The rule is therefore: **no data in the capsule; take the token, then send R2T.** A host answers R2T only on a queue that it has not
given up, so the repetition gets a later token. That is the order that [forwarded writes](fencing.md) already had, with R2T in the place of the probe.

| Consequence | Why |
|---|---|
| A write whose token is revoked, or whose volume has moved, gets a path error | A new token needs a new proof. Linux 6.12 refuses a second R2T for the same bytes (`nvme_tcp_handle_r2t`). |
| A forwarded write starts a handoff when it asks for its token | At first its data did, as for NBD, and with an empty memtable that write then lost its token. |
| A discard takes a token for all addresses, and narrows it | Its range is in its data. Later writes wait for that round trip. Each further range has its own token and R2T. |
| A discard takes its admission permit before its token | Otherwise later writes could hold all permits while they wait for it. |
| The connection never stops reading | The data of earlier commands is behind later commands. So commands wait in the queue, not in the socket as with NBD. |

### Write Zeroes

It has no data phase, so it is not offered, and a payload of zeros becomes a trim instead.

| Other proof that the host still waits | Verdict |
|---|---|
| An event on the admin queue, and the host's next event request | Linux cancels and repeats the I/O commands before it stops the admin queue. |
| Accept it while no other session has written since the last data PDU | Safe, but after another session's write only a data write renews the proof. `mkfs` could loop for ever. |

## Errors

Linux fails a command after 5 retries, except for a path error on a multipath device (`nvme_decide_disposition`). So every temporary error is a path error. A command also gets one after 27 s,
because at 30 s the host resets the whole controller, and by default reconnects only after 10 s. Two things were missing from the first design:

- **A cut-off gateway would keep its hosts.** After a path error Linux selects the optimized path again. So a gateway whose command times out reports the path as inaccessible, until
  it can serve an allocation query. Closing the connection was rejected: without `-l -1`, an outage of 10 minutes would then fail the I/O.
- **Expiry alone wastes an I/O limit.** With a backlog over 27 s, the command at the head is always about to expire. So a throttled queue starts no command while a started one is 1 s old, and a
  command that has not started expires after 10 s.

## Attachments

| Question | Decision | Rejected |
|---|---|---|
| The subsystem | One per attachment, with a random ID in its NQN | One per volume: a paused host would reconnect with its old page cache after a detach, a rollback and a new attach. Its NQN could also be guessed. |
| Access | An attachment is a `VolumeCredential`, so the owner checks it with each request | A second mechanism for revocations and control outages |
| The end of a detach | The owner cancels that credential's tokens and writes, and waits for its journal | Asking the portals fails when one is cut off. A fence ends the other host of a live migration. |
| The secret | Derived from the cluster key and the host NQN | One per attachment: os-brick passes no key, so a host has one for all volumes. |
| Diffie-Hellman | The NULL group | It protects weak secrets and derives TLS keys. These secrets have 256 bits, and there is no TLS. |
| Queues | Each authenticates, and each I/O queue has its own session | Authenticating only the admin queue leaves a controller ID of 16 bits as the secret. |
| Kernels without authentication | An option of the attachment, with the host's address | An option of the gateway would open all of its volumes. |

A fence reaches the owner as a count, without the record. An attachment therefore stores its fence count, or the owner's copy would admit a fenced host in a control outage.

## Speed

A read costs the same system calls as over NBD, and a write one more send and receive on each side, which a deep queue shares. So the limit at depth is NBD's rate.

`python3 -m bench.peer_table --generator nvme --cores 4 --gateways 2 --load-threads 1 --disk-mib 384 --seconds 3 --runs 1 --aging-seconds 0` ran alternately with
`--generator strew_load --nbd-transport tcp`. Other work kept the machine's load average near 80 and fell meanwhile, so only adjacent runs compare, and only roughly.

| 8 volumes, IOPS | NBD | NVMe/TCP | Ratios | Gateway's CPU µs per request: NBD | NVMe/TCP |
|---|---|---|---|---|---|
| 4 KiB writes, depth 32 | 34,016; 39,214; 44,594 | 28,479; 39,054; 45,961 | 0.84; 1.00; 1.03 | 36; 32; 23 | 43; 32; 24 |
| 4 KiB reads, depth 32 | 41,051; 54,355; 77,769 | 53,065; 68,877; 88,757 | 1.29; 1.27; 1.14 | 29; 21; 14 | 22; 17; 13 |
| 1 MiB writes, depth 8 | 580; 675; 885 | 670; 660; 923 | 1.16; 0.98; 1.04 | 2,222; 1,868; 1,351 | 1,851; 1,757; 1,284 |
| 1 MiB reads, depth 8 | 754; 920; 1,453 | 883; 1,116; 1,456 | 1.17; 1.21; 1.00 | 1,590; 1,357; 767 | 1,402; 1,116; 762 |

One volume on one gateway, with 10 or 12 alternating pairs of 0.6 s on the same busy machine. Each figure is the median over the pairs.

| 4 KiB requests | NBD | NVMe/TCP | Paired |
|---|---|---|---|
| Write at depth 1, p50 | 275 µs | 295 µs | **30 µs more, the cost of R2T on loopback** |
| Read at depth 1, p50 | 179 µs | 171 µs | 2 µs less |
| Writes at depth 32, gateway's CPU per write | 35 µs | 37 µs | 0.95 of the rate |
| Writes at depth 64 | | | **0.77 of the rate** |
| Writes at depth 128 | 31 µs | 38 µs | **0.83 of the rate** |

So one deep volume misses the goal of 0.9 here. The guess was the scan of older tokens, which grows with the depth, but `perf` gives it 1.7% of the thread. The profile is flat: the
additional coroutines of a deferred write and the token take about 10% together, and none more than 2.1%. A write also spends one more round trip in the client's queue.

## Tests

The random simulation first missed the planted bug that requests the data before the token, in all 4 seeds: a host rarely had data in the network when it left a path. It now leaves
right after an R2T, and all 4 seeds find the bug. The simulation also found a use after free in `detach`, which the tests on real processes had passed.
