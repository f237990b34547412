# A renamed gateway allowed a deletion under its client

The [client flag](../design/client-flag.md) has since replaced this mechanism and its tests.

**Found by** a review of [the marks of gateways](lost-or-queued-client-records.md).

**Symptom.** 801 clients connected in a control outage, and their gateway and all nodes were killed. When the gateway started under another name, a pending `volume delete` without `--force` deleted the volume of one of them.

**Cause.** Opening a journal erases the former name's record with its mark, and a heartbeat clears a mark. The gateway reported its stored clients concurrently with both, 256 at a time.

**Open.** In an attempted fix, `own_journals` opens the first journal only after the leader has confirmed all stored clients. It passed 8 of 8 runs, but has not been through the full test suite and is not merged.
Moving the mark to the new name would leave the race with the heartbeat.

**Test.** `defects/test_deletion_overtakes_the_record_of_a_client.py` is an expected failure. With an unchanged name, the race needs over 256 stored clients, by the code.

**Not reproduced.** A deletion lacks the 5 s by which a new leader delays a rollback. By the code it needs none, because each term requires its own checkpoint or the gateway's heartbeat.
A checkpoint counts for 3 s, so a client admitted in that time could be missed. In one attempt, with the gateway and all nodes cut off from the controllers, the deletion was refused.
