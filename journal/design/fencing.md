# Clients that are gone, or only seem to be

NBD has no client identity and no session. A gateway cannot tell a reconnect from a second connection, or a client that has left from one
that is waiting. Three defects came from that or were found beside it. `test_fencing.py` reproduces each on release 0.1.0.

## Abandoned writes

Fifteen writes of 64 KiB waited in the socket of a forwarder that was paused for 2 s. The client closed, and overwrote the block elsewhere.
The forwarder then fetched fresh tokens, and the old data won. Tokens order only the writes that a gateway has already read, and the close
was queued behind the writes. The simulator missed it because its clients lived in the gateway's process and paused with it.

The kernel knows of the close before `recv` reports it: `poll` gives `POLLRDHUP` with input unread. The question was when to ask. Only the
last option was built; the others were rejected on paper, so none has a timing.

| Option | Verdict |
|---|---|
| Lower the 4 s threshold of pause detection | No threshold is safe, and a partition or a rate limit is no pause. |
| Wait for `POLLRDHUP` asynchronously | After a pause, its completion races with the receive's. |
| Poll before every write | A system call per write. It also drops the writes before `NBD_CMD_DISC` of a TCP client that half-closes and awaits its replies. |
| Poll when another session has opened | Free in the steady state, but misses a successor whose connection was already open. |
| **Poll when another session has written** | The owner knows the token of the latest write of any other session, and returns it with each token. A sole writer never polls. Connections that share a volume poll once per change of writer. |

The check comes after the write has its position. If the client is still connected then, any write that it sends after closing gets a later one.
A large local write can still be overtaken while its chunk is being stored, so a write also waits for overlapping ones of closed connections.
Waiting for those of open connections too would have needed no poll, but would serialize contended blocks.

Random runs now have clients that close while their gateway still holds their writes. With the poll disabled, 5 of seeds 1 to 12 fail.

A FIN follows the client's unsent data, so over TCP a close may not reach a paused gateway at all. Only a fence helps there, and the manual no
longer calls multipath safe.

## Rollback under a client that waits to reconnect

The check used the connection counts of heartbeats, which vanish with the gateway.

| Option | Verdict |
|---|---|
| Keep the counts for a grace period | An idle or paused guest can come back after any time. |
| Change the export name at every rollback | Safe and stateless, but the released manual promises that the URI stays. |
| A durable flag per gateway, cleared by the next clean close | One `nbdinfo` would clear QEMU's flag. |
| **A durable record per client** | The identity is the peer's PID on a unix socket, and its address over TCP. It costs an etcd transaction at the client's first connection and at its last. |

The handshake waits up to 1 s for the record, and goes on without a controller, because reconnects must work in a control outage. The gateway then
itself refuses a reconnect across a rollback.

A client that dies while it is disconnected stays recorded, so the next rollback needs a fence. The drivers of the acceptance and independent checks
now fence in that case. A client that no controller had heard of was at first forgotten if its gateway restarted. Refusing it would break a released promise, and the
journal cannot hold it, because a forwarder's journal is not the volume's. So the gateway keeps it in its state directory. A thread writes that file, and the
handshake does not wait for it: a crash within those milliseconds still loses the entry.

At first any connection from the same IP address passed for the reconnect. So the probe of `strew-resume-guests`, which runs on every hypervisor, cleared a
waiting guest's record and allowed the rollback (`IsNotForgottenAfterAProbeFromItsHost`). The same held for processes outside the gateway's PID namespace.

| Option | Verdict |
|---|---|
| Let the probe identify itself | `nbdinfo` and backups would still clear the record. |
| Only a connection that writes data replaces an interrupted one | Built first. A second writer on the host then cleared the record of the waiting one. |
| The same, with a durable count of the host's connections | Covers two writers that were both connected. A writer that starts while the other waits sends exactly what a reconnect sends. |
| Find the process behind a loopback connection | Needs a scan of `/proc` and root, and does nothing for remote clients. |
| Allow the rollback, and fence the volume with it | Safe, but changes the URI without being asked. |
| **Only a fence clears an interrupted TCP client** | Rejected at first, because after one upgrade of the gateways each TCP volume's next rollback needs `--force`. It is the only option without a wrong case, and the least code. The package's unix socket does not pay that cost. |

## The fence

A fence is a counter in the volume's record, in each session and in the export name. The plain name stops working too, since the old client may
have used it. For the same reason a name can be retired for the volume's successors.

Detaching the volume, as a rollback does, would have needed no new message. But it flushes the memtable, waits for a pause in the very client that is
to be excluded, and fails for oversized roots. So the owner confirms the fence in place, once earlier writes are acknowledged or dropped.

- An owner that reaches the nodes but no controller keeps its lease by design. The fence starts its takeover, at the cost of its other volumes' clients.
- A recoverer can list a volume just before a fence that the old owner still confirms, so adoption reads the counter again. The first version of the fence in
  `handoff.pml` left that step out, and spin found a violation. It is now one of three weakened rules.
- The HTTP server repeated a request for 8 s. Detecting a silent gateway takes 4 s and its lease over 3 s more, so fences and rollbacks get 24 s.

## An owner that cannot write

Cut off from 3 of 12 nodes, an owner keeps its lease and cannot flush, so neither takeover nor handoff moved its volumes. The controller now starts a
takeover when the owner has been unwritable for 5 s, and a gateway that has been writable for 5 s has a client of one of its volumes. Dropping the
condition on clients would also help guests that stay. But an idle gateway looks writable while disks hang, and a takeover then could make readable blocks undecided.

The first version handed the volume back 4 s after the takeover, in the simulator. The cut-off gateway called itself writable, because it keeps replacing
its lanes and a new lane is healthy until its first renewal times out. Writability now needs recent answers from 10 members.
