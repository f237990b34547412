# Review of encryption, the trash, NVMe/TCP and on-demand takeovers

A search for lost data and wrong answers in the features that were added after 04c41ead, mostly before they were merged. It is **model-reviewed**: a language model that wrote none of
the code read the diffs, and built the states below on real processes. No person has checked it. The scripts were not kept, except where a test is named.

## Findings

| Area | Finding | Outcome |
|---|---|---|
| Rolling reboot | A node that crashed after `machine maintain` counted as rebooted, so the documented loop went on to the next machine too early. | Fixed: the loop stops the node first. `test_documented_loop_does_not_take_a_crash_for_the_reboot` |
| Data key | After an overwrite of `cluster.key`, the cluster stayed unavailable if only a standby had its `data-keys` file. | Fixed |
| Cipher | The tag of a vhost-user write stored an unkeyed checksum of the plaintext in the journal. | Fixed: the tag is masked. |
| Cipher | Checksums cover ciphertext, so nothing noticed a cipher that computes wrongly. | Fixed by a known-answer check |
| Plaintext of earlier releases | A disk that was formatted by force counted as free of plaintext. | Fixed |
| Trash | On a full cluster, entries with clones were purged although that freed nothing. Garbage alone started a purge at 74% usage. An unreported usage counted as 0. | Fixed |
| Clones | `volume clone VOLUME SNAPSHOT`, without a new name, cloned the present content. | Fixed: it is refused. |
| Machine sets | After a change of leader, the conversion reported its end while all copies still ran, and left 364 sets for a target of 261. | Fixed |
| Gateway keys | The allow-list had a method that only the controller calls. | Fixed |
| Gateway keys and the key ring | By reading: the vectored read needs an entry in the allow-list, and the secrets of NVMe hosts derive from the cluster key. | Fixed before those features met. The fixes were not tried here. |
| Slow senders | By reading: the moving average, and a median in other units, could name a healthy machine. | Fixed |
| Health | After 5 erased machines and the deletion of all damaged volumes, health stayed `degraded` for over 40 s in one run, and for 13 s in another. | Not examined. It errs on the safe side. |

## Read and tried without a finding

| Area | State |
|---|---|
| Link pacing; fences with latency threads | Read. Only the history check below ran, with 3 latency threads. |
| 3+9 batches | Takeovers on full disks: `LowRateBatchOnFullDisksTest` |
| Status of 1d0732ca | Two new tests in `RedundancyTest`. Each fails with its planted bug. |
| Stale read after a wrong removal | The earlier binary returns the old block, and the fixed one does not. |
| On-demand takeovers | 4 journals of 110 MiB, compared with 9, 8, 6 and 8 other machines; a second recoverer; a kill during the adoption |
| Data key | 6 rotations with SIGKILL. No key anywhere, with etcd intact, erased or outdated, then `recover --force`, `loss accept --all`, a deletion and a rebuild: all data returned with the key. |
| Plaintext of earlier releases | 2 images, 45% and 81% full, with 40 kills of a node and 5 of all processes |
| Key ring and gateway keys | A rotation that is skewed between two keyed gateways, the loss of etcd in the middle of it, and a takeover |
| Tokens | Paths with `..` and `//`, invalid UTF-8 in the audit list, and a restart of all controllers |
| NVMe/TCP | Data that arrives after each of 9 events, for 6 commands: all 54 cases end in a path error or a close. |
| Trash, clones and the block cache | A model of up to 8 related volumes under random writes, snapshots, rollbacks, deletions, restores, kills, erased nodes and `recover` |
| Trash and other features | A real loss with its acceptance and a restore: the same blocks fail before and after. NVMe hosts across a deletion and a restore. Plaintext of 0.2.0 in the trash. |
| Machine sets | 1,500 random histories of the planner. A conversion of 33 machines under load, with the leader and 4 nodes killed. |
| Shared map | 4 gateway threads while 9 disks get new IDs. The relay of the disk table was only read. |

## History checks

All of these passed. The first column gives `--seed`. Each run took 2 to 8 minutes on 3 cores of a busy host.

| `tests.system.independent.driver` | Binary and settings | Operations |
|---|---|---|
| 27101 | Before these features | 464,930 |
| 27102 | a75ff047, `node.latency_threads=3` | 319,503 |
| 27103 | Encryption before its merge, `cluster.encryption=always`, 7 scenarios | 157,684 |
| 27104 | Vectored reads and the cache before their merge, 7 scenarios | 140,435 |
| 27105 | 80630765, 33 machines, 6 scenarios | 137,010 |
| 27106 | 3b314fff | 195,172 |
| 27107 | On-demand takeovers and probes in appends before their merge, 9 scenarios | 198,768 |

`tests.system.acceptance.driver --seed 27201 --duration 120` passed on 40c1310a. **`--seed 27202 --duration 60` failed on 6139349b**, with one violation of
"status reports an outage that no client had", and none of a rule about data. That sample took 6.3 s and spanned a partition of the leader, which answered `unavailable` with the problem
"health is unknown", as [the API](../../docs/api.md) describes. `check_false_outages` does not read `unknown_fields`, so the rule was wrong: the manual promises the worst case in an unknown field, and a cut-off
leader cannot know better. The rule now reads `unknown_fields`. So that "unknown" cannot hide a false outage, it is a violation too, unless the term is new or that leader had a fault within 5 s.

## Changed tests

| Change | Verdict |
|---|---|
| Removal of disks that are only cut off | As strict. One removal no longer unblocks a takeover, which is the stated price. |
| `WriteAfterAnUndecidedBatchIsListedWhileItIsUnreadable` is gone | The first replacement was weaker. `IsListedWhileItIsTentative` restores the listing, and the test of readability now runs for each kind of write. |
| Takeover tests that lost their mark as expected failures | Stricter |
| `RandomFullClusterTest` after a snapshot's deletion | Stricter for fragments. Weaker in that journal batches that are sealed meanwhile are free, and their number has no bound. |
| Tests that search disks for client data now decrypt them | As strict |
| The packet capture in `test_encryption.py` was not edited | Weaker: fragments are ciphertext, so the absence of the content no longer proves TLS between a gateway and a node. It now parses the records of each RPC stream, and fails if only nodes and gateways have `encryption = "never"`. |
| Deletions pass `--permanent`; refusals to delete a snapshot with clones became checks of the clones' content | As strict |
| The gateway key test uses the file of `strew gateway key`; sweep pages are decoded first; new return types | As strict |
