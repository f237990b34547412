# A command that timed out ran again

**Found by** an independent test of the control plane.

**Symptom.** A rollback timed out at a paused controller. The operator repeated it with success, and a client wrote. When the
controller resumed, the first request ran and discarded that write. Every changing route had this path.

**Cause.** The HTTP server ran a request whose client had gone, and started its deadline only then. The leader knew no deadline.
`PATCH`, `loss accept` and `loss revert` also had no request history, so the server's own repetition could undo a later command.

**Fix.** The leader first binds a request to its term, a sequence number and an expiry (`controller/http/command.h`). The server
then sends one byte of the response, and continues only when the client's kernel has acknowledged it. So whatever that client
sends after giving up is bound later, and a change by a later binding makes the earlier one stale. A client's connection to the
volume does the same to a rollback. A stale request is bound again, with another check of its client. The IDs of applied requests
commit with their changes, and are kept for 2 minutes.

**Cost.** One more round through etcd and the holders for each change. A controller that dies in a request leaves a
truncated status line.

**Rejected and remaining.** A clock check before sending leaves a window after the check. Dropping a request at EOF would drop
clients that have only finished sending. A client or proxy that gives up without closing its connection still counts as waiting;
its rollback is refused if another one came first. `POST /v1/recovery` checks its client but cannot be bound.
An independent test of the first version showed that neither a refused request nor a new NBD client made a binding stale. Both now do.

**Tests.** `control/test_paused_controller_applies_timed_out_rollback.py`,
`control/test_paused_leader_applies_failed_rollback_command.py`, and `CommandTest`, which has a seeded operator whose commands
time out and race with renames.
It also showed that frequent requests starve a slow one, which repeats its slow step after each renewal. Each machine and each
volume's limits now have their own order (`membership/test_later_requests_starve_machine_maintain.py`).
Other requests on the volume still starved a slow snapshot. A new snapshot undoes none of them, so now only a request for its own name makes it stale, and a
rollback refuses it (`OnlyARollbackOrItsOwnNameStopsASlowSnapshot`). Queueing the requests instead would make a fence wait for a capture.

## A snapshot had a later size than content

An independent test wrote to a volume and then resized it during a slow capture. The snapshot had the new size without the write, since a resize no longer made its binding stale.
The capture is now repeated if the size has changed. So a resize during every attempt makes the snapshot time out (`space/test_snapshot_has_later_size_than_content.py`).
