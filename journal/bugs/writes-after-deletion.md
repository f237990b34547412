# A deleted volume acknowledged writes

**Found by** independent tests of guests and of clients.

**Symptom.** Writes succeeded after `volume delete --force` had returned, without end on a gateway that was cut off from the
controllers. Such a gateway also opened the deleted volume under the plain name of its successor.

**Cause.** A gateway learned of a deletion only from its next heartbeat.

**Fix.** The reply waits until the former owner confirms a fence, or its journal is decided. An owner that does not
report gets the fence through a node.

**Cost.** If the owner is down and no other gateway runs, the command fails after 24 s and says that the volume is deleted.

**Regression.** At first such an owner was taken over. An independent test of the fix showed that this disconnected the clients of all its other volumes
(`clients/test_forced_deletion_stops_other_volumes.py`). An owner that no node reaches loses its lease, and is taken over anyway.

**Rejected and remaining.** Fencing before the deletion would change the export name by which scripts repeat it. The first version
waited only with `--force`, which left the second symptom.
It also kept the wait in memory, and an independent test of the fix showed that a change of leader ended it. It is now stored, and
every leader completes it (`NextLeaderCompletesADeletionThatItsGatewayHasNotConfirmed`).

**Tests.** `clients/test_writes_are_acknowledged_after_forced_deletion.py`, `clients/test_plain_name_opens_deleted_volume.py`.
