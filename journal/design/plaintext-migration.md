# An upgraded cluster ends without plaintext

## The problem

Encrypting new writes protects nothing that is already stored. A disk of 0.2.0 has plaintext in live fragments, in every extent that was ever freed, in lane
segments, and in the sectors that a segment or the control log's reserve has taken and not yet written. `disk remove` of a dead disk exited with 0.

## Who counts

Nodes do. A gateway sees only attached volumes and live chunks, while a catalog has the format of every fragment, orphans included. The price: a node cannot
tell an index chunk from data, so old indexes are rewritten too, by one requested merge per volume and snapshot.

## Free space

| Option | Verdict |
|---|---|
| Discard it | A discard promises no zeros, and tmpfs and preallocated files get none. |
| One pass after the last plaintext fragment has gone | One cloned golden image would postpone it for ever. |
| A durable bitmap or cursor | A new catalog record and its crash rules, for a one-time job. |
| **A map in memory, and one bit in the superblock** | Chosen. An open starts from every sector outside a complete fragment, so no crash can make it too small. |

The price is that a restart reads the free space again, and overwrites the ciphertext that was freed meanwhile. The eraser reads before it writes, which keeps a sparse file sparse. It runs in the
scrub class and pauses as long as each step took. A disk that is free of plaintext pays one branch per catalog record.

- **Lanes.** A node cannot read a slice's header. The leader tells it when no journal of an earlier release is left. Before that, any new segment may get
  a plaintext slice, as a spare or by compaction, so all count. Afterwards the marked segments are compacted and then erased as free space.
- **New disks.** Repair copies plaintext fragments to them. The bit is cleared durably before the first one is allocated.
- **Formatting.** The first version took every new disk as free of plaintext, also an old one that was formatted with `--force`. A device with zeros at both ends still counts as empty.
- **Dead disks.** A disk may get such a fragment and die before its next heartbeat. So the leader records a disk as free of plaintext only when no working disk has a plaintext fragment.

## Chunks

The short-chunk merger already rewrote format 1, but it started a round only after new writes. A chunk that a snapshot held during the one round of an idle volume would
never have moved. The migrator examines again whenever a chunk stops being shared. It uses the chunk table that GC loads anyway, so a cluster without plaintext reads nothing more.
Snapshots use the compaction of `volume flatten`, which copies each block once for all of them and for the volume.

## What stays: snapshots with clones

A clone's index names its parent's chunks, so those cannot move.

| Option | Why not |
|---|---|
| Flatten the clones automatically | 1,000 clones of an image take 1,000 times its space, and could fill the cluster. |
| The parent copies, and each clone points at the copies | An index is keyed by chunk serial, and a clone's epochs start above its parent's. The parent's new chunks would collide with the clone's own. It also needs both roots retained until every clone, and each of their snapshots, has followed. |
| Encrypt a chunk in place under its ID | Chunks are immutable, and their format is in every index that names them. |

Status names the remedy instead.

## Measured

The three released images reach 0 with every hash unchanged, and a scan of the disk files then finds none of their blocks (`tests/system/test_plaintext_migration.py`).
The time for a full cluster is not measured. At the default 16 MiB/s a gateway rewrites 1.4 TB a day.
