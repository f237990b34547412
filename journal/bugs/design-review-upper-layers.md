# Design review of the upper layers

A model that wrote none of this code read every file of `src/{volume,gateway,controller,cli}` (22,000 lines) and their unit
tests before release 0.1. It checked that dependencies point one way, that each file has one job, that no logic stands twice,
that no code is dead, that names are technical terms, and that each stored format has a version and matches `docs/formats/`.
Scripts listed repeated lines, unreferenced symbols, and protobuf fields without a writer or a reader. Changes to repair, GC and
NBD admission that landed during the review were read only in part.

The search for repeated lines found only lists of constants and fields; the repeated logic below was found by reading. No
test lacked an assertion, and no comment was a diary. Across the refactorings, 24 simulation seeds gave the same event counts.

## Bugs

Each has a test and a row in [bugs.md](bugs.md).

| Finding | Change |
|---|---|
| A takeover counted an intact slice of a newer format as corrupt, and ended the journal before it. No newer format exists, but this release will run beside later ones. | That disk counts as silent, so the journal stays undecided until the gateway is upgraded. |
| A new leader registers no node until 5 known machines have reported. Machines were known only by name, so a cluster whose host names changed during an outage could never start. | A node with a new name counts as the machine that its disks were on. |
| A credential request ignored its request ID, so a repetition issued a second credential or revoked a later one. | A volume stores the last 16 IDs, with the code that rollbacks use. |
| An unknown forwarded operation was answered as a successful allocation query. | It is refused. |

A root above 256 KiB prevented a handoff and so a rollback, although the etcd value had space for 500 KiB, and the error said
only that the gateway had not finished. The limit is now 500 KiB, and the rollback is refused at once with both sizes.

The review read `VolumeRouter` and missed two defects there that the acceptance check then found: a forwarder without a
controller did not match the volume's name, and the connections of a deleted volume stayed open.

## Formats

| Format | Version | A newer one |
|---|---|---|
| etcd values | First byte | The controller stops. The error now names both versions. |
| Journal slices and their records | In the header | See above. The keys of spare slices were undocumented. |
| Roots | In the root | The volume is not loaded, and nothing of it is deleted. The error now names both versions. |
| Index runs, pages, directory and chunk table | None of their own | They are reached only through a root, whose version covers them. The documentation now says so. |

## Fixed

| Kind | Finding | Change |
|---|---|---|
| Dependency | The controller linked the whole data path for one constant and the empty root. | `protocol/volume_constants.h`; a test compares its empty root with the encoder's. |
| Dependency | The API's router and its snapshot routes included each other. The config included the gateway for its settings. | `volume_api`; `gateway/settings.h` |
| One job | The volume catalog also validated names, timed the offers of detached volumes and managed credentials. | `protocol/volume_name`, `detached_volume_queue`, `credential_catalog` |
| One job | The election also encoded all etcd values. One file held the volume, disk, status and init commands. | `stored_value`; one file per group of commands |
| Repeated | Three checks of volume names, two export separators, two fence quorums, two limits on roots, two settings `ranges_per_disk` of which one overwrote the other, and the staging of an erase | Each stands once. |
| Repeated | Victim selection and the grouping of extents into reads | One function each |
| Repeated | Two constants `kMaxVolumeBytes` with different values | The gateway's is `kByteAddressLimit`. |
| Repeated | `delay_registration` tested for new disks in addition to `is_registration`, which covers them. | Removed |
| Dead | The listing of NBD exports, which only tests enabled; the store's backlog counter; `serving_journal`; a deadline of `commit_chunk`; a function that only a fuzzer used | Removed |
| Vocabulary | `SweepBoard`, `Fitness`, `has_heard`, `has_room`, `paid_until`, `wanted`, `overtaken`, `plausible`, and about 70 comments and messages | Technical terms |
| Comments | Four headers did not state their purpose. | They do. |

## Rejected or left

| Finding | Why it stays |
|---|---|
| `apply_heartbeat` evaluates `is_registration` twice. | A wait and the removal of cloned disks lie between them, and each can change the answer. |
| A volume with a root above 500 KiB cannot be handed off. | It needs about 14 TiB of random 4 KiB writes, of at most 16 TiB. The cure is a root that lists its chunks indirectly, which is a new format. It is in `docs/limits.md`. |
| The record of a gateway stays in etcd after the gateway is retired, and it is listed as down. | It is one small record per name. Removing it needs a new command. |
| `JournalOwner` loads volumes, takes over journals and sends heartbeats. | All three change one map of volumes, and the file is under 350 lines. |
| An index scan and an index merge have similar paging loops. | One tolerates a replaced base, and the other writes chunks between steps. |
| The NBD batcher and the volume each have a threshold of 512 KiB. | The NBD layer knows only `Session`, and a mismatch costs only speed. |
| Four places subtract a space reserve from a disk's capacity. | Each is one line, with its own traffic class and margin. |
| *Home*, *silent*, *witness*, *sweep* and *handoff* are metaphors. | They are defined terms of the documentation, and some are in stored field names. |
| The unit tests of `gateway` are in `tests/unit/gateway`, and those of `controller` in two directories. | Each directory is a test program with its own fixture. Routing and takeover are tested in `tests/simulation`. |
