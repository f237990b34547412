# Attached volumes failed in a control outage

**Found by** independent tests of client histories and of access.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An idle connection failed if its volume had moved | A route learned the owner only at a request | A gateway refreshes the routes of idle sessions each second, at most 16 a second. | `test_open_connection_fails_in_control_outage_after_handoff.py` |
| A volume went to a gateway that could not attach it | Only the owner checked its heartbeat | A forwarder without a recent heartbeat declines. | `test_volume_is_handed_off_to_a_gateway_that_cannot_attach_it.py` |
| With several threads, attached volumes did not open | A thread searched only its own volumes | It asks the others, and forwards to them. | `test_multithreaded_gateway_refuses_attached_volumes_in_control_outage.py` |
| With TLS, the name after a fence was refused | A grant kept the names of its last connection | It takes them from the volume. | `test_tls_refuses_fenced_volume_in_control_outage.py` |

The first test still failed with the refresh alone. Its read came within 0.5 s of the outage, when both heartbeats were recent, and started a handoff that could not finish.
An owner now calls a controller right before it begins a release. `test_attached_volume_in_a_control_outage.py` combines threads, TLS, handoffs and fences.

**Cost.** Those lookups, and one round trip before a handoff.

## Nodes that restart in the outage

Such a node refused writes and lease renewals until it had registered, so three of them stopped all writes. The registration tells a disk its machine, and the lane fences that a rollback may have erased.

**Fix.** A node copies both into its `--runtime-directory`, when a disk registers and before it confirms a fence. If no controller answers after a restart, it takes them from there, and serves writes and renewals.
It then knows what it would know after a pause. The disk's generation stands still and it answers no takeover until it has registered, so a rollback is detected as before, and before anything relies on what the disk lacks.

Letting the gateway vouch for a restarted member, once 5 others show no fence, was rejected on paper: a takeover may have counted that member's fence and not have reached the 5 yet.

**Cost.** One unsynced file write for each registration and each new fence.

**Still open.** The copy is void after a reboot, because storage that survives one can be rolled back with the disks.

**Test.** `test_restarted_nodes_stop_volumes_in_control_outage.py`, whose case `reboot` is expected to fail, and `RegistrationCacheTest` for the rollback.
