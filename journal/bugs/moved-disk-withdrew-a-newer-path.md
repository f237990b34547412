# A moved disk withdrew the path that was just added for another

**Found by** an independent model-run test. It was a regression of [the withdrawal of moved paths](restarted-node-wrote-to-a-moved-added-disk.md).

**Symptom.** Two machines' added disks were exchanged under the same paths, and both `strew disk add` commands ran concurrently. One timed out, or succeeded and its disk failed at the node's next start.

**Cause.** The first disk that registered withdrew its former path, although a newer request had added that path for the other disk. `disk remove` had the same mistake with a replacement that was still opening.

**Fix.** A disk's record has the ID of the request under which it last worked at its path. The path is withdrawn only while it has that ID.

Withdrawing only if the former node has not restarted needs no field, but misses disks that are exchanged while the nodes run.

**Cost.** One field, which 0.3.0 ignores. After an upgrade, each added disk's record is written once.

**Test.** `MembershipTest.PathThatWasAddedAgainStaysWhenItsFormerDiskRegistersOnAnotherMachine`.
