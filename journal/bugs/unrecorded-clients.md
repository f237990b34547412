# A rollback ran under a client that nothing had recorded

The [client flag](../design/client-flag.md) has since replaced this mechanism and its tests.

**Found by** a review of fencing, and reproduced by an independent test of the control plane.

**Symptom.** A client connected in a control outage, and its gateway crashed. A rollback without `--force` succeeded, and the
client reconnected to other content.

**Cause.** The gateway wrote its record of such clients in the background, did not repeat a failed write, and had none without
`--state-directory`.

**Fix.** The handshake ends only when the controller or the state directory has the record. A failed write is repeated.

**Cost.** One synced write for each new client in an outage. A gateway without a state directory then refuses new clients after 5
s.

**Rejected and remaining.** Changing the export name at every rollback would break stored URIs.

**Tests.** `defects/test_rollback_under_a_client_of_a_stateless_gateway.py`, and
`test_client_in_a_control_outage_is_admitted_only_when_its_record_is_stored`.

## The record was only local

**Symptom.** While that gateway stayed down, a rollback succeeded, and the client read the snapshot's content through another gateway. This was known
from the code, and was then reproduced with a partition and with a control outage.

**Fix.** The gateway also sends the record to 9 nodes, and admits the client when 5 have queued it. They repeat it until the leader answers.
Such a report only adds a client, and is ignored after a later report of the gateway itself.
A review of this fix noticed that a pending rollback could overtake the delivery. A new leader therefore delays unforced rollbacks for up to 5 s while any gateway is silent
(`NewLeaderDelaysARollbackForTheRelayedClientsOfASilentGateway`).

**Cost.** One more round trip for each new client in an outage. If the client disconnects and its gateway then dies in the same outage, it stays listed until a fence.

**Rejected.** Refusing every rollback while any gateway is down lets one dead hypervisor block a whole cloud. A record in the volume's root needs a write quorum,
so it would refuse readers with 3 machines down. A superblock has room for about 50 records.

**Tests.** `defects/test_rollback_under_a_client_of_a_stopped_gateway.py` and
`CommandTest.RelayedReportDoesNotListAClientAgainAfterItsDisconnect`.

## A gateway name with a slash

A review of access control noticed that such a gateway is taken for a further thread, which does not report the clients in the state directory. The name is now refused
(`test_gateway_refuses_a_name_that_would_be_taken_for_a_thread`).

## Nodes queued one report per connection

**Found by** an independent test of the relay, as were the next two.

**Symptom.** About 87,500 connections in a control outage filled the queues, and new clients were refused. After 2,000 to 10,000, a deletion or rollback overtook
a client's report, and the old reports made a forced rollback time out.

**Fix.** A node merges reports that differ only in their sequence, and keeps the highest.

Distinct clients and node restarts have [their own fix](lost-or-queued-client-records.md).

**Tests.** `defects/test_full_relay_queues_refuse_clients_in_control_outage.py`, `defects/test_relay_backlog_allows_rollback_under_a_client.py` and
`test_ignored_reports_do_not_starve_a_forced_rollback`. The cases with 10,000 or more connections are marked `long`.

## A delayed disconnect unlisted a client that had reconnected

The leader dropped the relayed report of a listed client without storing its sequence. An older report of a disconnect then removed the client, and a rollback succeeded.
A relayed report from the same start of the gateway now updates the record (`defects/test_relayed_report_overtakes_a_disconnect.py`).

## Open: a late report lists a client that has disconnected

The leader knows a gateway's latest sequence only within its term. A node that delivers an old report after an election lists the client again, and a rollback then needs a fence or `--force`.
An attempted fix stores that sequence in the gateway's record. It passed 8 of 8 runs, but has not been through the full test suite and is not merged. The relay stays, because a rollback under a client is worse.
By the code, a direct report with the maximum of 256 clients also supersedes the relayed reports of further ones, which stay unlisted if the gateway then dies. That was not reproduced.
`test_late_report_does_not_list_a_disconnected_client` is expected to fail.
