# Review before 0.3.0

A search for lost data, wrong answers and hangs in the features that nobody but their authors had run, and in the last changes of the release. It is **model-reviewed**: a language model that wrote
none of that code read it, and built the states below on real processes on a busy host. No person has checked it. The scripts were not kept, except where a test is named.

## Findings

| Area | Finding | Outcome |
|---|---|---|
| `volume import` | **Wrong bytes.** A truncated qcow2 file was imported with success, because QEMU reads zeros beyond a file's end. | Fixed: each qcow2 file of the chain must pass `qemu-img check` (`test_image_files.py`). A cut within the last cluster still passes; only a list of all extents would show it. |
| `volume import` | A `.gz` or `.xz` file became a volume of compressed bytes, since `qemu-img` calls it raw. | Fixed: refused without `--format raw` |
| `volume export` | On a file system without `RENAME_NOREPLACE`, such as NFS, it failed after the whole copy. The error was injected; no NFS server was used. `-` created a file of that name. | Fixed: a hard link, and a refusal |
| `snapshot receive` | **A completed first copy went to the trash,** in 2 of 133 races of two or three commands. An abort or a second receiver had found the scratch volume, and deleted it by its export name, which survives the rename. | Fixed: it fences the volume, and deletes it only if it still has the scratch name (`test_abort_keeps_a_first_copy_that_completes_meanwhile`). |
| Sweep | Found by `test_volume_model.py`: repair copied a deleted volume's fragments from nodes that had not pulled the deletion to one that had. They stayed until the rotation came, 592 s later in a small cluster and days in a large one. It fits the 12 MB that [the last review](review-of-reload-groups-and-tenants.md) could not explain. | Fixed: a node applies each deletion again after a minute. A first version also did so after a change of leader, when a forced recovery may have brought the volume back. |
| Soak | A gateway's block cache kept the blocks of deleted clones up to its limit, 10.7 MB for each cycle of the soak. | Fixed: a volume that leaves frees the blocks that only it has read. Clones that never run at the same time then share nothing. |
| Soak | Controllers grew from 15 to 60-83 MB. d82c1799 had enabled the threads' caches of freed blocks again, [which the first soak had disabled](../measurements/soak.md). | Fixed: 26 instead of 49 MB after 4 cycles. The cost in the leader's processor time was not measured. |
| Known issues | Seven rows had no test that is expected to fail. | Each has one. |

## Tried without a finding

| Area | State |
|---|---|
| Import and export | Sizes from 1 byte to 4 TiB, six qcow2 layouts, names with QEMU's special characters, signals |
| Send, receive, import and export together | 83 streams and 36 exports of related volumes through 9 cycles of the random faults, with a key rotation, and receivers killed at random calls |
| The same after a loss | With 5 or 7 erased machines, before and after `loss accept`: every export and stream failed with EIO or was right. |
| Reads that a batch confirms | 20 pauses and partitions of an owner with 4,100 shared confirmations: none of 14,500 reads was stale. |
| The helper process of block devices | 30 kills and pauses of helpers and their nodes, on 5 loop devices under load |
| Rack maintenance | 14 rounds of four racing commands, after a kill, an erased disk or a change of leader: never more than one rack |
| A scrub's executor | A node that could not reach 3 others had 42 corrupt fragments. All were found within two passes. |
| Accepting connections | 1,500 queued connections, half of them reset, at each port of a gateway, a node and the leader, also before reloads |
| Features together | 90 steps of key rotation with reloads, recovery of an erased or old etcd, erased machines, tenants, and group rollbacks with a member in the trash, with GC running in two of the three runs |
| `top`, `volume xml` | Only their output and their errors |
| Large GC steps, and GC under a sequential overwrite | 25 GB written with 2 to 6% free, through kills, reloads and snapshots: no refused write. **This missed a bug:** it had no trash, and no second gateway that filled a volume. A second review found that the cap on GC's pace then [purged the trash](../design/sequential-overwrites.md), and the cap was removed. |
| Slots for registrations | 40 nodes through power losses, a paused etcd, and controllers that stop meanwhile |
