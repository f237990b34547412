# Device errors that do not fail a disk

## The problem

Release 0.1.0 failed a disk at its first I/O error of any kind. A rebuild reads from every disk, so it meets latent bad sectors,
and each then costs another whole disk: 5 bad sectors in unrelated stripes lose data. A full file system under sparse disk files
failed most disks at once. A `by-id` symlink that udev recreated failed a disk whose descriptor worked.

## Unreadable sectors

The question is how to tell a bad sector from a dead device.

| Option | Verdict |
|---|---|
| By errno | Rejected. A file system or a RAID controller may return EIO for both. |
| Count errors | Not enough. A client that rereads one bad block would fail the disk, and a dead disk would first send 64 damage reports, each of which reads a whole chunk. |
| After an error, read the superblock copies; count only disjoint extents | Chosen. A dead device still fails on its first read. The limit of 64 locations in an hour is a guess, not a measurement. |

The node reports the fragment itself. The reader would too, but a drive can retry for seconds, and a hedged read has by then
been answered from other disks and cancelled.

Logs are read in windows that extend past their end, so a bad sector that holds nothing could fail the open. Failed windows are
now bisected, and a sector that fails 4 times reads as zeros. Treating it as damage was rejected: a power loss can leave the sector
being written unreadable, on many disks together. As zeros it is a torn end, unless a later commit or the recorded length shows more.

The catalog has one copy, and was read only at a start. Bad sectors could accumulate there for months and appear together after
a power loss. A second copy would double the catalog's writes, which are on the path of every fragment. Instead the node reads the
catalog back, every 2 hours on a full 8 TB disk, and writes a checkpoint from memory if it is damaged. What remains is a sector that goes bad
between the last such read and the next start: see [damaged-catalog-sector.md](../bugs/damaged-catalog-sector.md).

## No space under a sparse file

Preallocating whole files ends sparse test clusters, and preallocating the metadata areas takes 4 GB per TB of nominal size. So only
the part that the catalog uses next is preallocated, 704 KiB for an empty disk. That lets a takeover fence its lanes, and so serve
reads, on a file system without a free byte. The disk counts as full from 16 MiB of free space, which leaves room for journals.

## Identity

A renamed node was a new machine whose disks were in use by the old one for ever: the probe of the old machine's address was
answered by the new process, which listed those disks.

| Option for a machine's identity | Verdict |
|---|---|
| `/etc/machine-id` | Rejected. Cloned images share it, a reinstall changes it, and a local cluster has one for all nodes. |
| An ID in each superblock | Adds nothing: the controller already records each disk's machine, and disks move. |
| Match a starting node by its disks | Chosen. One disk and the same address suffice, or most of the disks and an unused name. |

A wrong match costs only the maintenance flag and the list of added devices, because disks register by UUID either way.

## Growth

A message about a grown device would have needed a drain and a reformat as its remedy. The metadata areas lie before the data
area, so one superblock field extends it instead. The catalog does not grow: at one record per 24 KiB of the original size, it
holds full-size fragments for about 20 times that size.
