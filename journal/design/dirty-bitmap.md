# The dirty bitmap of a snapshot

## Problem

The only way to read a snapshot was to clone it, and nothing told what had changed. In a trial of a nightly backup, a change of 1 MiB
meant copying all 145 MiB of the volume. A block that is wrongly reported clean corrupts every later backup without an error, so the
answer must be safe by construction.

## Options

Only the last was built. The others were rejected on paper.

| Option | Cost | Why not |
|---|---|---|
| A bitmap of writes for each snapshot | New durable state on the write path | It must agree with the data after every takeover, undecided batch and rollback. Each miss is a false "clean". Snapshots of 0.1.0 have none. |
| A write time in each extent, kept by GC | A larger index for every volume, and fewer extents that merge | A rollback makes old blocks new, and a trim leaves no extent to carry the time |
| "Its chunk is newer than the older snapshot" | One index scan | Misses trims and rollbacks. After a compaction everything is dirty. |
| Compare the data | Reads the volume twice | That is the cost to avoid |
| Compare the locations in both indexes | Two index scans | Chosen |

A chunk is immutable and its ID is never reused, so equal locations mean equal content, whatever happened in between. The first worry
was that GC would make the converse useless. It does not: GC skips chunks that a snapshot holds, and compaction moves a block for all
snapshots in one transaction. Both roots come from one reply of the controller, so they are never on different sides of it.

The same content has two locations only if it was being copied when the older snapshot was taken (a flush, a GC step or a compaction in
progress), or if the owner died between the last two steps of a compaction. That costs bytes in one backup.

The simulator compares each bitmap with the content of both exports. In 100 seeds with random faults, no changed block was clean. 152,175
blocks were dirty and changed, and 388, in 3 seeds, were dirty and unchanged. Those include writes that the client repeated.

## Where the export runs

Forwarding to the volume's owner would put the backup's traffic through a hypervisor, and would stop during a takeover. Instead any
gateway loads the root itself. It holds no pin, so the owner may compact the chunks away. A read then fails, for the same reason that
makes the bitmap safe, and the session fetches the new root.

## Flattening

The first version of `volume flatten` refused a clone that has snapshots. With nightly backups every volume has one, and a flatten that
moved only the volume's blocks would make the next backup a full one. So it now runs the snapshot compaction on the inherited chunks first,
which gives the snapshots and the volume one common copy.

## Left open

Segments that both roots share are skipped without a read. A segment that a merge has rewritten is compared in full, however little
of it changed.
