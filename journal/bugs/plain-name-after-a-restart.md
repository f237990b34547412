# A client reconnected to the successor of its deleted volume

The [client flag](../design/client-flag.md) has since replaced this mechanism and its tests.

**Found by** a review of the fix for an independent test's find.

**Symptom.** A client opened a volume by its plain name while its gateway reached no controller. The volume was deleted and created again. After a restart of the gateway, the client's reconnect opened the new volume.

**Cause.** A controller retires a name only for the clients that it knows. The gateway kept the binding of the others in the memory of one thread.

**Fix.** The record of an unreported client in the state directory has the name, and all threads check it. Older records still load.

**Cost.** A TCP client is known only by its address, so that host needs the export name for later volumes of the name. The record is local: another gateway does not know it.

**Test.** The case `restarted` of `test_client_reconnects_to_the_successor_of_its_deleted_volume.py`. Since nodes relay such a client's record, the deletion may be refused, and the test then ends early.
