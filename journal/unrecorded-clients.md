# A rollback ran under a client that nothing had recorded

**Found by** a review of fencing, and reproduced by an independent test of the control plane.

**Symptom.** A client connected in a control outage, and its gateway crashed. A rollback without `--force` succeeded, and the
client reconnected to other content.

**Cause.** The gateway wrote its record of such clients in the background, did not repeat a failed write, and had none without
`--state-directory`.

**Fix.** The handshake ends only when the controller or the state directory has the record. A failed write is repeated.

**Cost.** One synced write for each new client in an outage. A gateway without a state directory then refuses new clients after 5
s.

**Rejected and remaining.** Changing the export name at every rollback would break stored URIs. The record is still local: while
that gateway stays down, the client can reconnect through another one after a rollback.

**Tests.** `defects/test_rollback_under_a_client_of_a_stateless_gateway.py`, and
`test_client_in_a_control_outage_is_admitted_only_when_its_record_is_stored`.
