# Bugs and what found them

| Bug | Found by | Fix |
|---|---|---|
| A leader elected on a rolled-back etcd attached a volume a second time before any heartbeat revealed the rollback. The second owner read zeros over acknowledged writes. | Simulation, P3 check: 6 of about 180 seeds, all with `fault.metadata_rollback` | A new term answers gateways only after enough machines have checked the control version. |
| A former home of one fragment index that became the home of another index of the same range kept its old fragment for ever. | Simulation, space check: 7 of 48 seeds | The cleaner also sends the disk its own committed ranges. |
| A surplus fragment of a live chunk stayed on a disk after its cleanup had ended. There were three causes. A rollback restored dropped fragments. A delayed write reached an interval that had been empty, and so had no fence. A node skipped a superseded drop but reported success. | Simulation, space check: 2 of 600 seeds. A cleanup of every disk per `full_cleanup_period` then hid it. Review found the causes, and `SurplusFragmentTest` reproduces the first two. | A rollback marks the disk for cleanup; the cleanup makes the disk refuse stale writes outside its ranges; a skipped drop is retried. The seeds run without the periodic cleanup. |
| A gateway that crashed just after a handoff lost its report of an incomplete chunk. The chunk stayed at 11 fragments with health `ok` until a scrub. | Simulation, verifier: 1 of about 900 seeds | Every load of a volume, not only a takeover, asks for a check of its newest chunks. |
| A takeover kept an unacknowledged batch with 8 slices, 2 disks having answered "absent" and 2 being silent. Its recoverer crashed, one disk died, and the next recoverer declared a batch lost, so reads gave EIO. | Simulation, P2 check: seed 415 at commit e1e146e, 1 of 500 | The recoverer stores spare slices before it records the end. [protocol-model.md](../design/protocol-model.md) gives the options. |
| A gateway that was paused while its release of a volume committed kept that volume's sessions. After the pause it forwarded a buffered write over newer acknowledged data. | Review, then `PauseDuringReleaseTest` | A pause ends the sessions of every volume that is not in the serving phase. |
| An attach that committed after its caller had timed out left the volume owned but never loaded, so other gateways could not open it. | Review, then `HandoffTest` | A forwarded request for an unknown volume makes the gateway compare its volumes with the catalog. |
| A `kBusy` reply to `DecideJournal` would have ended a takeover that is never started again. | Review; not reproduced | Only `kFenced` ends it. |
| After `local down` and `up`, `strew verify` waited 6.8 s. A clean stop detaches every volume, only a gateway can list chunks, and the leader offered a detached volume to a gateway only after 10 s. | Manual use, then the gateway logs | The verifier asks the leader to offer the volume at once. |
| Status called a cluster full only when fewer than 10 machines had room, but a gateway refuses writes once every range has one full disk. In between, writes failed and status did not say why. | `test_full_cluster_restarts_*` on 2 cores timed out waiting for `is_full`. That run may also have freed space in its restart; the mismatch was then found by reading both rules. | Gateways report their own decision in the heartbeat. |
| `local up` would have waited 3 minutes and failed on a full cluster, because that takes no writes. | Review of the previous bug | It also returns when status says `is_full`. |
| `strew verify` reported a fragment as invalid when its node only answered `kBusy`. | Simulation with lowered queue limits: 26 of 100 seeds | The verifier retries with back-off. |
| A forward jump of a recoverer's clock would have ended its wait for the former owner's lease early. | Review, when clock jumps were extended to gateways; not reproduced | The wait is counted in steps of at most 20 ms. |
| While a chunk had fewer than 8 reachable fragments, a repair task reported a returned disk's missing fragment as complete. If that disk was away again when the chunk became decodable, the chunk stayed at 11 fragments with health `ok` until a scrub. | Simulation, verifier: seed 966 at commit de0a646, 1 of 1,200; now `RepairRaceTest` | Every task of a held range marks the fragments that it could not reach as damaged. |
| A `kBusy` reply failed a fragment read at once, which started a reconstruction from 8 more queues, and then the whole request again every 100 ms. The overload sustained itself. | Simulation with lowered queue limits: 2 of 400 seeds exceeded the CPU limit | The fetch is retried with random back-off, and counts as slow meanwhile. |
| One late read or one `kBusy` reply made a node avoid a disk for 5 s, which turned its Clay repairs into decodes from 8 and added to the overload. | A rebuild that read 6.4 bytes per byte instead of 3.67, then the event counters | Busy reads are retried, and the penalty starts at 100 ms ([codes.md](../design/codes.md)). |
| A lane update that committed after its caller's timeout added a lane that the owner never learned of. The lane was never retired, so a drain of one of its disks did not end. | Simulation, drain check: seed 10111 with `--fault-density 3`; now `TakeoverTest` | The owner refreshes its journal's record every 20 s. |
| A drain that ran beside a rebuild decoded fragments instead of copying them, and so competed with the rebuild on every disk. | Cluster test: the drain ended before the rebuild | A drain ignores the slow-source penalty of the draining disk. |
| `machine check-stop` succeeded for up to 2 s after another machine had stopped. | Review of the rolling-restart guide | It waits for a fresh report of every disk. |
| A leader on a rolled-back etcd sent old disk states to the gateways before it stopped. The restored etcd used the same term number, so the views were never corrected: a gateway kept a draining disk in a lane, and the drain did not end. | Simulation, drain check: seed 1024, 1 of 1,368 | A new term sends no view, and tells no gateway its number, until enough machines have checked the control version. |
| A scan counted a silent disk, repair then moved all of its fragments, and its return was ignored because no range used it. Health stayed `degraded` until another disk changed. | Simulation, health check: seed 20875 with `--fault-density 3`, 1 of 888; no scripted test | While a silent disk is counted, any change of a disk starts a scan. |
| When the target of a drain's copy failed, the range lacked the writes made since, but was moved again at the drain's priority. It stayed degraded until the drain ended. | Cluster test: the drain ended before the rebuild | A degraded range always has repair priority. |
| A volume that was deleted during its takeover was loaded anyway. Its chunks had been swept, so the load was retried for ever and health stayed `degraded`. | Simulation, health check: seed 101408 and 3 others of 30,000 at commit 1e965bd; now `TakeoverTest` | The comparison with the catalog includes the volumes that are loading. |
| A disk's cleanup waited for its uncommitted moves. A move back to that disk ended one without a commit, so the cleanup never resumed, and a fragment of another index stayed. This was a fourth cause of surplus fragments. | Simulation without the periodic cleanup, space check: seed 312614 and 2 others of 12,938 at commit 78a900d; now `RepairTest` | A move back marks the disk again. |
| Repair tasks that a node's limit on running handlers had refused were all retried at the same instant, every 10 s, and failed again. | Simulation with lowered queue limits, health check: seed 338830 at commit 78a900d; no scripted test | The retry delay has jitter. |
| The HTTP API listened with cpp-httplib's backlog of 5. When 40 machines created volumes at once, 2 of 160 commands timed out. | A run on 243 machines | The backlog is `SOMAXCONN`. |
| A forwarding gateway died while the owner was still writing its 2 MiB request into a chunk. The client overwrote those blocks on a connection that was already open, so no new session fenced the old write, which then replaced the acknowledged data. The simulator's checker had an exception for this order. | The independent check, P3, and `make test-faults`; now `DeadForwarderTest` | A forwarded write is ordered from its token, and overlapping writes wait for it or revoke it. The checker has no exception any more. |
| A gateway's event loop stopped for up to 55 ms per chunk while its heap grew, and a request took 185 ms without any fault. | `make bench-stalls` at high priority, with the processor time of each loop iteration | A thread makes the huge pages resident ahead of their use ([stalls.md](../measurements/stalls.md)). |
| The per-thread block cache was not freed at thread exit, and every etcd call runs on a new thread. An idle controller grew by about 1 MB per minute. | Review, then the resident size of idle controllers; now `BlockCache.ThreadExitDoesNotLeakCachedBlocks` | A thread's first deallocation registers an exit handler that frees its cache. |
| The controller refuses a release whose root exceeds 256 KiB, which about 7 TiB of random writes reach. The gateway retried it for ever, and served neither reads nor writes of the volume meanwhile. | Review; not reproduced at that size; `OversizedRootTest` lowers the limit | The gateway checks the size first and keeps the volume. |
| A rollback to a snapshot with a root of nearly 512 KiB stored it twice in one etcd value. That exceeded the size of a transaction and aborted the controller. | Review, then `SnapshotCatalogTest.RollbackToTheLargestRootFitsInOneValue` | The limit is 500 KiB, with a static assertion. |
| Linux 6.1 can return `EAGAIN` from io_uring for a healthy device, and any error failed the disk. | [Reading the kernel's source](external-assumptions.md); never observed; now `TransientFailureTest` | The operation is repeated once on a worker thread. |
| A repair task always ran on its target's node. If that node heard the controller but could not reach 8 sources, the range was never rebuilt. No seed found it, because every simulated partition ends. | A rebuild on 950 machines, then `PartitionedRepairTest` | After 3 failures, the range's other members take turns to run the task. |
| A new leader gave each running repair a new task ID, and the node ran the old task beside the new one for 15 s. A small rebuild wrote 1.57 bytes per byte lost. | `test_leader_killed_during_rebuild_*` on real processes; the simulated case had shown 1.00 | A new task cancels the older one of its range. |
| A leader on a rolled-back etcd gave an erased disk the ID of its predecessor, before any heartbeat revealed the rollback. The disk took writes under that ID, and kept them as surplus fragments when the restored etcd gave it a new one. | Simulation, space check: seed 3069391 at commit 377ae47, 1 of 96,000 | A new term registers no disk until enough machines have checked the control version. |
| A leader on a rolled-back etcd registered a node whose disk was rolled back too, and whose detection had not been committed. The node then advanced its generation, so the restored etcd saw no rollback. A chunk stayed at 11 fragments with health `ok` until a scrub. | Simulation, verifier: seed 4072773 at commit 45a3256, 1 of 113,286 | A new term registers no node until enough machines have checked the control version. |
| With one disk failed, two machines that were silent for 30 ms started moves: 1.15 to 1.17 bytes written per byte lost. Repair itself caused the silence, by granting a piece to every peer at once on slow links. | The priority test of `test_churn.py` | Silence overrides the grace period only after 5 s, and an overdue link probe is repeated ([churn](../measurements/churn.md)). |
| The last fragment of an urgent stripe waited for most of the less urgent ones. | The same test | A range keeps its priority, the least loaded target runs its task, and writes precede reads ([churn](../measurements/churn.md)). |
| A takeover took intact slices of a newer format version for corrupt ones, ended the journal before them, and so would have discarded acknowledged writes during a rolling upgrade. | Review; no newer version exists; now `BatchOfANewerFormatLeavesTheJournalUndecided` | A disk with such a slice counts as silent. |
| An owner answered a forwarded request with an unknown operation as a successful `GET_ALLOCATION`, so a newer gateway would have taken it for done. | Review; now `UnknownForwardedOperationIsRefused` | It is refused. |
| If fewer than 5 nodes kept their names while the controllers were down, as after a change of host names, no node could ever register: only known names counted as witnesses. | Review; now `NewLeaderRegistersAClusterWhoseMachinesWereAllRenamed` | A node with a new name counts as the machine that its disks were on. |
| A credential request that the HTTP server repeated after an unknown outcome took effect twice: it issued a second credential, or revoked one that had been issued meanwhile. | Review; now `RepeatedCredentialRequestsTakeEffectOnce` | A volume stores the IDs of its last 16 such requests. |
| Each attach of a volume made health `degraded` for up to 0.5 s, until the new owner had listed its chunks. With a clone per second, 43% of the fault-free samples were `degraded`. | The acceptance check on separate machines; now `HandoffsWithoutAFaultKeepHealthOk` | A release records in the catalog whether it left unchecked chunks. A flag in the root would be wrong after a rollback, and a release that waits for stragglers would stall writes. |
| While no controller answered, a forwarding gateway found a volume by its export name but not by its plain name. | The acceptance check; now `ForwarderWithoutAControllerOpensAVolumeByEitherName` | Owner and forwarder share one comparison. |
| The connections of a volume that was deleted with `--force` stayed open and got EIO, although the manual said that they close. | The acceptance check; now `RequestToADeletedVolumeEndsItsSession` | The next request closes the connection. |
| A deletion that the HTTP server repeated after an unknown outcome could delete a new volume or snapshot of the same name. | Review; now `RepeatedDeletionKeepsASuccessorOfTheSameName` | The catalog keeps the IDs of the last 256 deletions of volumes, and of the last 16 of each volume's snapshots. |
| Repair writes that waited for GC on a nearly full disk held its admission, so reads and writes of GC itself, flushes and more urgent repairs were refused as busy there. | Review; now `RepairWritesThatWaitForGcDoNotBlockGcReads` | The wait precedes admission. |
| Repair writes that waited for GC held the write budget of their node, so the write of a stripe with several lost fragments queued behind them. | Review; now `UrgentWriteDoesNotQueueBehindWritesThatWaitForGc` | Such stripes have their own write budget. |
| A burst from 10,000 connections kept a gateway's loop from its timers for over 4 s, so it lost its journal and closed every connection. Smaller bursts failed with ENOSPC or EIO. | `bench.many_volumes`; now `NbdOverloadTest` | A limit on the requests in progress per thread ([back-pressure](../design/back-pressure.md)). |
| A rebuild exceeded twice the fair share (P7) on 13 machines, after a leader change or a lost measurement, and for a nearly empty large disk. | The independent check, `spread` on a starved host, and review; now `RebuildBalanceTest` | Six changes, in [rebuild-balance.md](../design/rebuild-balance.md) |
| GC's own steps in flight filled small disks, and a gateway learned of freed space up to a second late. Writes blocked for seconds, and write amplification once doubled. | The aging test on a loaded host | The steps follow the free space, and a delete reports the used bytes. |
| A rebuild on a small cluster took the space that client writes need, and blocked them for up to 2.7 s. | `bench.peer_table`, then `SpaceTest` | Repair leaves headroom while GC frees space. |
| While no controller answered, a forwarding gateway lost its route with the last connection to a volume, so a reconnect hung for the 25 s of the outage. | The repetition of the acceptance check; now `ForwarderWithoutAControllerAcceptsAReconnectAfterItsLastSession` | A route to another gateway is kept for 10 minutes. |
| In a chroot, the first `make build` killed every etcd of the host after 30 s, through Debian's init script. | Trying the README in a chroot, which ended a soak, an acceptance run, a test and a benchmark at once. Reproduced in a PID namespace. | `invoke-rc.d`, which stops nothing where no init system runs. |
| `snapshot delete` failed once in 10 runs on disks of 256 KiB/s, although it had deleted the snapshot. The holders of the control state took over 1.5 s, so the HTTP server repeated the request, which then found nothing. | `test_deleting_middle_snapshot_*`; the cause was reproduced in `DeletionThatIsRepeatedBecauseOfSlowHoldersSucceeds` | A leader answers a repeated `DELETE` with its first reply. |
| Over TCP, any connection from the host of an interrupted client cleared its record, and so allowed a rollback under a mounted file system. | Review; now `IsNotForgottenAfterAProbeFromItsHost` | Only a connection that writes counts as the reconnect ([fencing](../design/fencing.md)). |
| A journal's last write returned old data when it had 10 slices and 3 were destroyed with its gateway. | Review; now `LastBatchWithSevenSlicesGivesAnErrorIfAnEarlierOneIsLost` | It returns EIO if an earlier batch is lost too ([loss containment](../design/loss-containment.md)). |
| The first fix of that declared unacknowledged writes lost after a rollback of 4 disks, which is within the fault bound. | Simulation, health check: seed 7820036 at commit 12b0d8e | A last batch is lost only where the bound is provably exceeded. |
| A controller that was paused during `strew recover` resumed after another had been elected, and fenced the holders. The leader then changed nothing until the command was repeated. | Simulation: seed 33767655 at commit 59ab550; now `RecoveryThatWasPausedAndReplacedDoesNotFenceTheNextLeader` | The recovery confirms its election just before the fence. A pause between those two steps still has that effect; closing it needs a fence that is conditional on the previous writer of each holder. |
