# An earlier release's acceptance covered later damage

**Found by** a review of [the fix that bounds an acceptance](loss-accept-destroyed-blocks-on-a-silent-disk.md).

**Symptom.** In the simulator, blocks that became unreadable after such an acceptance were given up without ever being listed.

**Cause.** df37df9 stored no count of unreadable blocks, and a missing count was no limit.

**Fix.** An acceptance without a count covers nothing, so the chunk is listed again.

**Cost.** After the upgrade, an operator accepts such a loss once more if its chunk is still in use.

**Test.** `LossAcceptanceTest.AcceptanceWithoutDamageEntriesCoversNoBlock`.
