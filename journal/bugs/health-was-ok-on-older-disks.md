# Health was `ok` on older disks that lacked a volume's data

**Found by** independent model-run tests. All 12 nodes started on older images. The leader logged 12 rollbacks. 45 s later health was `ok` with 4 tolerated failures, while reads returned EIO.

**Cause.** Repair compares the members of a range with each other. A chunk that all of them lack is invisible to it. Only the volumes' indexes know of such a chunk.

**Fix.** When more than 4 members of a range await the repair of a rollback, every volume gets a suspect that stands for all of its chunks. The existing audit then lists what is lost, and
the loss ends by itself when the right disks return. Until the audit has an answer for every chunk, health is `degraded`. An older gateway clears the suspect without the audit.

A threshold of 8 members was the first plan, since fewer leave a fragment that repair finds. But 5 equal answers already end a range's repair, so nodes that start in turn would never reach it.
A notice that an operator dismisses was dropped: it needs a new command, and does not say which volumes are affected.

**Cost.** Such a rollback makes the gateways read all data once, as background traffic.

**Tests:** `ChunksThatAllDisksLackAreListedAsLost` and `ChunksThatAllDisksLackAreListedIfTheNodesStartInTurn`.
