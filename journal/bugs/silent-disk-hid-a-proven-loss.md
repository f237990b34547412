# One silent disk hid the proven losses of a volume

**Found by** an independent test of `loss accept`.

**Symptom.** With 5 machines removed and a sixth stopped, `loss list` was empty until the sixth returned.

**Causes.** The audit failed at the first fragment that was neither readable nor lost. And a read ended at the fifth failed source, so with a silent one among them it saw only 4 lost fragments.
The simulation test showed the second cause after the first was fixed.

**Fix.** Such a read asks the remaining disks. The audit skips what is unavailable, index pages too, and reports what is proven. A partial audit removes nothing from the record and rewrites nothing, and is repeated.

**Cost.** Up to 7 more requests for a read that fails anyway.

**Tests.** `test_silent_disk_hides_a_proven_loss.py`, `LossAcceptanceTest.ProvenLossIsListedAndAcceptedWithoutTheBlocksOfASilentDisk` and `ListedLossStaysWhenADiskThatProvedItFallsSilent`.

**A regression of that fix,** found by an independent test of it. With a lost index chunk and a stopped sixth machine, `loss list` showed 3 to 7 MB of a loss of 4 to 11 GB, and `loss accept` covered all of it.
An acceptance is bounded by each chunk's count of unreadable blocks, which the audit recorded although it could not list the addresses. Now an audit with an unavailable index page adds and raises no count,
so the loss is listed again after an acceptance. The cost: the acceptance takes effect only when repeated after the disk's return or removal. The test is `test_loss_accept_covers_unlisted_addresses_of_a_partial_audit.py`.

**A hung disk.** The same check found that `loss list` stays empty for 362 s with 32 damaged chunks if the sixth disk hangs while its node runs, against 4 s if the node is killed.
Each probe of the audit waited 60 s for that disk. Now, after one such timeout, background reads of a suspect or failed disk fail without a request for 60 s.
The first timeout remains. A shorter one would keep the audit partial while a disk is only slow, and so prevent the rewrite of the blocks that only it has. The test is `test_hung_disk_hides_a_proven_loss.py`.

**Blocks in doubt.** A rebuild may record a disk as a target just before that disk is found silent. The fragment's homes are then a removed disk and a silent one, so its blocks are neither readable nor proven lost,
and `loss list` omitted them. An operator who restored the listed ranges from a backup missed these.

| Option | Outcome |
|---|---|
| List them as lost | Not built. A gateway cannot tell whether the target received the fragment, and `loss accept` would give up data that may return. |
| Probe each target before it is recorded | Not built. It only narrows the window. |
| Audit every chunk whose read fails | Not built. Each outage of 5 machines would start a scan of the indexes of all active volumes, and the list would still cover only what clients have read. |
| The audit reports what it could not read (built) | The record has unavailable ranges and snapshots, which each audit replaces. An acceptance is bounded by the counts of proven blocks, so it cannot cover them. |

The tests are `UnavailableBlocksTest` and the second case of `test_silent_disk_hides_a_proven_loss.py`.
