# A rollback or deletion ran while a client's record was lost or queued

The [client flag](../design/client-flag.md) has since replaced this mechanism and its tests.

**Found by** a review of [the relay of client records](unrecorded-clients.md). Both cases were then reproduced with a client that connected in a control outage, and whose gateway stayed down.

**Symptom.** After all nodes had restarted, a rollback replaced the client's data. After 2,000 clients with distinct addresses, a deletion overtook its record.

**Cause.** The leader took the absence of a record for the absence of a client. It waited a fixed 5 s before a rollback, and not at all before a deletion.

**Fix.** A node's heartbeat says whether its queue is empty. While a gateway is silent, an unforced command needs that from all but 4 nodes, since 5 had the record. If 5 restart or fail first,
the leader durably marks each gateway. A heartbeat or `gateway remove` clears the mark. It covers neither later volumes nor those that are fenced afterwards.
Fewer restarts are stored until all but 4 nodes have reported, so that a change of leader does not reset their count.

**Cost.** If a gateway does not return from a power loss, or fails with a rack of over 4 machines, rollbacks and deletions need `--force` until it is removed.

**Rejected.** Marking every gateway that a new leader has not heard from would have that cost whenever one machine fails with both a leader and a gateway.

**Tests.** `defects/test_rollback_under_a_client_of_a_stopped_gateway.py`, and the case `distinct_clients` of `defects/test_relay_backlog_allows_rollback_under_a_client.py`.

## Three bugs in that fix

An independent test of the fix found them.

**A gateway without an open journal was not marked.** It still admits clients through a cached route, and a rollback replaced such a client's write. Now every registered gateway with an ID is marked.
The cost is that a gateway which stopped long before a power loss also blocks unforced commands until it is removed. Test: `defects/test_rollback_under_a_client_of_an_unmarked_gateway.py`.

**A gateway with an empty state directory cleared its predecessor's mark,** because marks were cleared by name. When a name passes to another ID, the former record now stays as `NAME@ID`.
A later checkpoint removes it, unless it is marked. The cost is one `gateway remove` if a state directory is lost together with over 4 nodes.
Test: `defects/test_reinstalled_gateway_clears_the_mark_of_lost_clients.py`.

**One silent node and 4 restarts blocked every unforced deletion** while a gateway was stopped, also of fenced and new volumes. This was a regression: too few nodes were lost for a mark,
and too few were drained for a checkpoint. If lost and silent nodes together prevent a checkpoint for 3 s, the leader now marks the gateways. The cost is that the mark stays when the silent node returns.
Test: `defects/test_one_silent_node_blocks_deletion_of_fenced_and_new_volumes.py`.
