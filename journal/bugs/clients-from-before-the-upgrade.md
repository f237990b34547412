# The upgrade from 0.1.0 allowed a deletion under a client

**Found by** an independent test of the operator's tools.

**Symptom.** After the upgrade, `volume delete` without `--force` deleted the volume of an idle QEMU that had yet to reconnect.

**Cause.** 0.1.0 recorded no clients, and an empty list counted as no client.

**Fix.** The first version of format 2 stores the last volume ID of format 1. Each such volume that was ever attached counts as having a client, until it is fenced.
One counter commits atomically, which a flag in each of a million records would not.

**Cost.** The first rollback or the deletion of each old volume needs `--force` or a fence, as it does for a TCP client after any restart of its gateway. The changelog has the upgrade step.

**Rejected.** A timeout: QEMU reconnects only at its next request. The first fix cleared the mark when any client opened the volume. But NBD does not tell a reconnect from a first connection,
and 0.1.0 stored no identity, so one `nbdinfo` allowed the deletion again.

**Test.** `releases/test_upgrade_allows_deletion_under_a_reconnecting_client.py`.
