# Review of combined features

The features of [the previous review](review-of-encryption-trash-and-takeovers.md) together, after their merges, and the tests that changed between 88c12dd and 15bd6ac1.
It is **model-reviewed**: a language model that wrote none of the code read the diffs and ran real processes, on 3 cores of a busy host. No person has checked it. The scripts were not kept.
It found no lost data and no wrong data.

## Finding: a gateway key prevents new forwarded connections in a control outage

While no controller answers, a gateway that has forwarded a volume sends `kLocateVolume` to the volume's owner. At 15bd6ac1, `may_gateway_serve` lacks that method (since added, with a test in `test_key_rotation.py`), so the call is refused
if the owner has a gateway key. That breaks the promise of [guarantees.md](../../docs/guarantees.md) that such a gateway accepts connections. The test of gateway keys connects before its outage.

1. Start two gateways, each with a key from `strew gateway key`. Write to a volume at the first, and keep that connection.
2. Connect to the volume at the second, and disconnect.
3. Kill all controllers, wait 6 s, and connect at the second again.

The handshake fails after 45 s with "no export named". With the cluster key, it takes 1 s. The 4 threads of one gateway are not affected.
Every other method that a gateway with such a key calls or serves is in the lists.

## Tried without a finding

All ran on 7331dcbd, and compared the content with a model.

| Features | States |
|---|---|
| NVMe/TCP, takeovers and the trash | 6 volumes and 3 gateways. The owner is killed 3 times and paused 3 times, while writes at the owner and at a forwarder lack their last 8 bytes. During each takeover, 2 volumes are deleted and restored, and one is cloned. All 72 late writes ended in a path error or a close. |
| NVMe/TCP with 9 machines | A dead gateway's volume is read on the second path. Another is deleted, restored and read. |
| Vectored reads, the cache and encryption | 6 related volumes, read with 56 outstanding requests of up to 2 MiB: with 3 corrupt disks; with a failed, a hung and a corrupt one; with 3 nodes down and a failed disk; after rollbacks, restores, the reuse of a name and the parent's purge. Also with TLS, 2 gateway threads and a cache of 4 MiB. |
| The same under load | 3 clones with NVMe writers that change paths, and NBD readers of 1 MiB. A gateway and a node are killed or paused 9 times, the parent is purged, and a clone is flattened. 10,252 writes and 4,210 reads, none stale or torn. |
| A missing data key and takeovers | Without the key, no read was answered. After its return, two dead gateways' volumes were read with 9 machines, and one from the trash with all. No loss was listed. No gateway opens a journal without the key, so the scanner's own handling of a missing key was only read. |
| `tests.system.independent.driver --seed 26001` | 14 machines, 2 bulk threads, a cache of 8 MiB and 7 scenarios: 163,487 operations without a violation |

With 9 machines, a refused NVMe write suspends its path, which then also refuses reads for about 3 s. A clone of a volume that is being taken over fails with that cause until writes work.

Also read: the cache, the vectored read and its fallback, deferred writes and their tokens, the journal scanner, probes in appends, the wait for silent gateways, and batched deletes.

## Changed tests

This covers each hunk that removes a line in `tests`, the `Makefile` and `scripts/plant_bugs.py`. It lists what the previous review does not, or judges differently.

| Change | Verdict |
|---|---|
| `RequestCostTest`: 11 RPCs instead of 11.5 | Stricter |
| `test_threads.py` has its check of the shutdown in a function; `qemu_guest.py` builds its archive in one; `read_ahead_test.cc` is renamed; types of the key ring | As strict |
| `CodecTest` compares the decrypted data and the padding apart | As strict, for one more format |
| A third of the random simulations get bulk threads and a small cache. All simulations get a small recovery cache. The snapshot workload has more operations. | As strict, but a recorded seed now gives another history. |
| `SnapshotWorkload` accepts `kNotFound` for a GET | As strict. Only the new restore sends one. Its check excuses every missing entry once the run has purged any for space. |
| The model's `check_availability` exempts batches below `recorded_min_end` | Weaker for those batches, as it already was for kept ones. The new assertion `is_later_write_unreadable` covers what that rule gains. |
| The model's progress property needs 8 answers, or the removal of all silent disks | Weaker for availability, and stricter for stale reads. The manual and the changelog state it. |
| Two planted bugs follow moved code | Equivalent by reading. They were not run. |
| `TrashSpaceTest` is in `LONGEST_TESTS` | It is new. It does not run under the sanitizers. |

The previous review's two weaker tests, `RandomFullClusterTest` and the packet capture, are unchanged.

## Manual and released data

The three images in `tests/system/images` have the same hashes as at 88c12dd. The changes to `guarantees.md` and `data-loss.md` weaken no promise, apart from the takeover's wait above
and the new assumption that the cipher is correct, which follows from [its choice](../design/encryption-at-rest.md). A volume or snapshot with clones can now be deleted, and the changelog has that step.

| Row that left `known-issues.md` | Test, now without a mark | On 15bd6ac1 |
|---|---|---|
| A stale read after a forced removal | `test_suspended_gateway_serves_a_stale_read.py` | Passed |
| A dead gateway's last writes return EIO | `test_undecided_batch_blocks_reads_of_another_volume.py` | Passed |
| Some volumes of dead gateways cannot be read | `test_full_journals_stay_unreadable_without_a_write_quorum.py` | Passed |
| One write per second during an adoption | `test_adoption_on_a_filled_cluster_stops_attached_volumes.py` | Passed |
| Overwrites become slow or get ENOSPC | `test_rebuild_that_cannot_fit.py` | The first case passed. The sustained one was not run, and is only in `make test-long`. |
| A gateway exceeds `gateway.memory` | `test_takeovers_exceed_gateway_memory.py` | Not run. It is only in `make test-long`. |
