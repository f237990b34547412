# The return from a power loss waited for commits

**Found by** [the third run of 1,000 stand-in machines on VMs](power-loss-collapsed-the-leader.md#the-run-on-39-vms): 25% of the guests were served after 190 s, and the rate fell.

## The reproduction

On loopback a commit takes a few milliseconds, and 500 machines return in 38 s. The VMs' commits took 70 ms. With a proxy that delays each request to etcd by 50 ms,
one host collapses as the VMs did: heartbeats time out behind the queue of commits, live gateways are taken over, and disks are suspected.

All runs below have that proxy, 500 machines, 4,000 gateways, 100,000 guests, one etcd member and no TLS. They had 5 cores of a shared host with a load average of 100 to 250,
so the leader's thread got between 0.2 and 0.9 of a core. **Each is one run, and only the outcomes and the CPU times mean anything.** Each row includes those above it.

| Change | The thread got | All guests served | From the first journal | Most adoptions per second | The thread's CPU time | Gateways fenced |
|---|---|---|---|---|---|---|
| Before, in a cluster's second power loss | 0.4 | 20% after 107 s | | 1,100 | 40 s by then | 2,000 |
| 1,024 changes per transaction | 0.4 to 0.9 | 66 s | 41 s | 5,500 | 33 s | 61 |
| Shares by time, 64 registrations, fewer passes, cheaper moves and lanes | 0.7 | 54 s | 33 s | 4,800 | 30 s | 0 |
| 1,024 slots for ownership, and standbys that load later | 0.5 | 58 s | 29 s | 7,500 | 21 s | 0 |
| The same, beside other work on the leader's core | 0.2 | 23% after 128 s | | 2,300 | 27 s by then | 46 |

## Causes

| Cause | Change | Its own effect |
|---|---|---|
| A transaction had 126 keys, and a power loss of 1,000 machines changes 100,000. | etcd limits each list of operations, so 16 nested transactions of 64 pass its default settings. | The second row. etcd needs 50 to 70 µs of CPU time per key at any size, and 0.1 s for the largest transaction. |
| 16 registrations were in progress at a time. | 64 | All had registered after 3.1 instead of 6.7 s. |
| A gateway makes about 7 calls to take its journal over, and each holds one of 256 slots for 2.5 commits. That allowed 175 gateways a second, while the thread had time for all damage reports. | 1,024 slots. A release takes one more for each 2 KiB of roots, so the backlog is at most 2 MiB instead of 64. | The fourth row |
| The classes shared the thread by count. A damage report costs 0.8 ms, and a gateway's heartbeat 14 µs. | They share it by time. | Only in a unit test: it matters when the thread is the limit. |
| The passes over all disks and journals ran four times a second. They were 20% of the thread on VMs. | While requests wait, they take a fortieth of the thread, but run at least once a second. | Not separable from the load |
| An idle rebalancer summarized all disks ten times a second. | It reads one count. | 1.2 to 2.4% of the thread became 0. |
| A move indexed the volume's name and tenant again. | It changes only the owner's indexes. | 17 µs became 7. |
| Each disk's lanes were a B-tree in a hash table. | Two levels of vectors | A node's lanes: 26 µs per heartbeat became 8 to 12. A journal's opening: 390 µs became 240 to 340. |
| Both standbys began to read the state 1 s per 32 MiB after the term's start, among the first journals. Commits fell to 2 a second then. | Controllers that start together with the leader wait six times as long, up to 60 s. | Not measured alone |

**Costs.** A leader that fails within a minute of a power loss is replaced by one without a copy of the state. A busy leader of a large cluster starts a takeover up to 0.75 s later,
and replaces an unwritable owner up to 3 s later. No format has changed.

**Tests.** `EtcdStoreTest.LargestTransactionCommitsAtOneRevisionOrNotAtAll`; `LateLeaderTest.RegistrationsFitTheirShareOfTheTimeAfterAPowerLoss`, which was expected to fail, and `SlowPoliciesRunLessOftenOnlyWhileRequestsWait`;
`RequestAdmissionTest.ExpensiveRequestsDoNotDisplaceCheapOnesOfAHigherWeight` and `OneCommitServesManySmallChangesOfOwnershipButFewLargeOnes`; `StandbyTest.StandbysLoadALargeStateOnlyAfterTheGatewaysHadTimeToReturn`.
The simulated store keeps 128 changes by default, so that small clusters still divide a recovery or a group's records among transactions.

## The thread's time

From `perf`, in the fourth row. These are the handlers alone. The transfer between threads, the messages' destruction and the allocator's cache misses add about as much again.

| Work | CPU time | At 1,000 machines |
|---|---|---|
| A node's heartbeat | 30 µs | 0.06 of a core |
| A gateway's heartbeat | 14 µs | 0.11 of a core |
| Opening a journal | 240 µs | 1.9 s |
| An adoption, and a client's record | 7 µs each | 2.8 s |
| A chunk to check | 8 µs | 6.4 s, for which no guest waits |
| A commit with its 15 copies | 5 ms | 3 s |
| All registrations, and all lookups | Under 0.1 s each | |

## Not built

| Option | Why |
|---|---|
| One marker for a machine's restart | It changes a format, and its 24,000 keys are now 1.5 s of etcd's time. |
| Longer intervals for heartbeats in an overload | Their handlers are a ninth of a core, and the timeouts of takeovers depend on the interval. |
| Destroying requests on the connection threads | It is 3% of the thread, but the main thread's block cache reuses those blocks for the replies. |
| A faster cold load | 198 MB took 5 CPU seconds of etcd and 3 of the controller, with no single cause. |

## What remains

The estimate for 1,000 machines was 75 to 80 s, and [the run](#on-39-vms) took twice that. Twice the fourth row is about 40 s of one whole core after the term has loaded, and that took 34 s on the VMs.

The last row shows that a leader with too little processor time still makes little progress. Nearly every heartbeat then times out, since its reply waits for 2 or 3 commits, whatever they contain.
A reply that shows nothing uncommitted need not wait. That is the next change.

## The steady state

200 machines without TLS, alternating, in cores of the leader's thread:

| c5f1590 | With cluster IDs, histories and frame checksums | With this entry's changes |
|---|---|---|
| 0.30, 0.23 | 0.26; the second run printed nothing within its 2 minutes | 0.28, 0.21 |

The differences are within the host's noise. The second run of c5f1590 answered a quarter fewer heartbeats.

## On 39 VMs

**Question.** Are all 200,000 guests of 1,000 machines served within 60 s of a power loss? One host cannot run 9,000 stand-ins without starving the leader.
The smallest cluster has the earlier runs' 39 VMs, with fewer cores for the stand-ins: 3 controllers of 8 cores, 20 node hosts of 2, and 16 gateway hosts of 4.

**All were served after 162 s, where a quarter had been after 190 s. The target is missed.** It is one run of 242f7d58, with TLS, etcd on disks and a state of 354 MB. The cluster cost 24 core-hours.

| Seconds after the processes started | First | Last |
|---|---|---|
| The term starts; it is loaded | 8 | 18 |
| Nodes register | 18 | 28 |
| Gateways open their journals | 28 | 131. The hosts' last ones came at 90 to 131. |
| Former journals are adopted and deleted | 31 | 136 |
| A host has all its guests served | 158 | 162 |

The leader kept its term, and no gateway was fenced. 6,528 changes of a disk's suspicion were logged, and 6.1 million calls of gateways failed and were repeated, or 760 for each.

- **The 8,000 gateways opened their journals at 78 a second.** That is 103 of the 162 s. Whether the leader's thread or the commits set that rate was not measured.
- **The last 22 s are unexplained.** 15 of the 16 hosts ended within 1.2 s of each other, which suggests one timer rather than a queue.
