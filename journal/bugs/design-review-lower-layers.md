# Design review of the lower layers

A model that wrote none of this code read every file of `src/{runtime,rpc,erasure,placement,protocol,chunk,node}` (18,000
lines) and their unit tests before release 0.1. It checked that dependencies point one way, that each file has one job, that
no logic stands twice, that no code is dead, that names are technical terms, and that the formats match `docs/formats/`.
Scripts listed repeated lines, includes of a later layer, unused includes, unreferenced symbols, and protobuf fields without
a writer or a reader. The planner and scheduler changes that landed during the review were read only in part.

It found no wrong result, loss or leak, and no include of a later directory. The search for repeated lines found only lists
of constants and fields; all the repeated logic below was found by reading.

## Fixed

| Kind | Finding | Change |
|---|---|---|
| Dependency | `DiskSet` included `node.h`, the header of its owner, and `DiskService` included all of repair for one interface. | `node_settings.h`, `repair_settings.h`, `local_fragment_service.h` |
| Dependency | The Linux device included the socket header for two constants. | They are in `file_descriptor.h`. |
| Dependency | `JournalOwner` took `ChunkStore` and `ChunkClient`, for one method. `get_code` had a default that only fakes used. | Both are pure virtual methods of `ChunkStore`. |
| One job | `chunk_codec.cc` held the interface and the Reed-Solomon codec. `fragment_format.h` also built RPC requests. | `reed_solomon_codec`, `fragment_requests` |
| One job | The disk scheduler asserted that two of the 8 priorities match `wire::TrafficClass`. | `conversions.cc` asserts all 8. |
| Repeated | A local repair write was detached from its caller in `RepairContext` and again in `DiskService`. | Only `RepairContext` does it. |
| Repeated | The doubling period for which a failed disk is avoided, in client reads and in repair | `chunk/avoidance.h` |
| Repeated | Write requests, retries of a busy disk, and the block count of a decode plan | `make_write_request`, `retry_while_busy`, `count_source_blocks` |
| Repeated | Three resumable scans of the fragment index, and two encodings of an extent | `visit_from` returns its cursor; `pack_extent` |
| Repeated | The link scheduler's creation, the handshake's receive loop, the traffic class check, the sizes of a slice header and of an ISA-L table, the comment on busy polling | Each stands once. |
| Style | `FragmentStore::is_refused` returned its result through a parameter. Seven headers stated no purpose. | `find_refusal`; a first line for each |
| Dead code | `NodeHeartbeatRequest.damage_reports`, which no node set, `LocateVolumeResponse.serving_journal`, which no role read, and seven accessors of the simulator | Removed |
| Vocabulary | "Gives", "room", "insists", "silent", "penalty", "last choice", "turn", "perfect", "forget". "Spare" meant both a spare slice and a source to avoid. | Renamed |
| Contract | `node.proto` said that a fence waits for writes in progress. It lists or refuses each one. Two errors of a write were not stated. | Corrected |
| Test | The test of a cancelled send passed if no byte arrived. | It requires one. |

The refactorings left the simulator's trace hash unchanged for seeds 1 to 12. Two of the hashes then changed with the wording,
because error messages are sent over the simulated network; they matched again with the three old messages. The removal of the
second detach changes the order of wake-ups, and passed 200 seeds.

## Formats

| Format | Version | A newer one | Added |
|---|---|---|---|
| Disk: superblock, catalog, lane segments | In the superblock | Is refused with both versions named, also with `--force` | A test that such a disk stays unchanged, even if only one copy is newer; assertions of the documented offsets |
| Fragment | In each block's checksum | Fails its checksum. An unknown code is refused by number. | A test against the documented checksum input, and of the refusal |
| RPC | In the greeting | Is refused with both versions named | Tests of the refusal at both ends, and of the documented header bytes |
| Emulation control file | In its magic number | Is refused | |

The superblock's version is read only after its checksum has passed, since one flipped bit would otherwise refuse a disk with
an intact second copy. So the offsets of the magic number, version and checksum can never change, which `disk.md` now says.

Also fixed: the two directions of `LinkScheduler` had one constant twice, `kRingPositionCount` moved to `ids.h`, and `ScopeExit`
and the set-up of a process got their own files.

## Rejected

| Proposal | Why not |
|---|---|
| One interval map for `PlacementMap` and `FenceMap` | Both keep the highest version per position, but one cuts its ranges and indexes them by version, and the other keeps each range whole and counts encoded bytes. Each has a test against a model. |
| `retry_while_busy` in `FragmentRead` | That loop adds jitter and counts retries, and a shared one would add a coroutine frame to every client read. |
| One mixing function for `hash_pair` and `SeededRandom` | Placement must not change when the simulator does. |
| Moving `TrafficScheduler` out of `rpc` | Disks use it too, but they already depend on `rpc`, and a directory for two files adds nothing. |
| Removing `FenceRangeRequest.list_only` | No role sets it, but the simulator's leak check lists disks with it, without changing them. |
| Closing the gaps in field and method numbers | They cost nothing, and some are in stored records. |
| Renaming "home", "straggler", "greeting" and "vacated" | They are terms of the docs or of the field. |
| One fake node for the chunk and repair tests | They inject different faults, and share only the loop that slices a fragment. |

## The last changes of behavior

A second review read the changes to repair, GC, request admission, takeover and registration that came after the first. It
found no way to lose or corrupt data. It found two priority inversions, both on a nearly full disk, where a repair write
waits for GC ([bugs.md](bugs.md)): the write held the disk's admission, which GC needs, and the node's write budget, which
more urgent repairs need. Each now has a test that failed before its fix.

These were found by reading only, and are left:

| Finding | Why it stays |
|---|---|
| While a nearly full disk sees a delete every 3 s, it may take only 10 rebuilt fragments per second, whatever their size. | Stripes that lack several fragments do not wait. A rate in bytes would need new measurements. |
| An NBD client that sends a write's header and then stalls holds its permit until it expires, which takes 2 s or more. A header for 32 MiB takes the whole budget of first writes on that thread. | Each connection can do so once per request, and reads have their own budgets. |
| A takeover that meets a journal of a newer format waits, and logs `journal_format_unsupported`, until its gateway is upgraded or stopped. | No newer format exists yet, and waiting loses nothing. |
| The bytes rebuilt per disk are cleared only when no range is degraded, so overlapping rebuilds count as one. | Only the balance of a plan depends on them. |
| A socket must now outlive a cancelled receive, whose destructor writes to it. The simulator's socket does not show a violation. | Every owner in `src/` destroys its tasks first. |
