# The simulator and its checks

## Problem

The promises must hold through faults whose dangerous windows last microseconds, and a failure is useless unless it
repeats. The goal is 100,000 whole-cluster seeds, so a seed may cost about two CPU seconds.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Network | Messages that are dropped and reordered, or TCP streams | Streams. The real RPC code, with its framing, pacing and timeouts, then runs unchanged. A partition stalls bytes and delivers them late, which is the case that fences have to survive. |
| Crash | A flag that the roles poll, or destruction | Destruction of the role's object at its suspension points. No product code knows of the simulator, and ASan checks every such teardown. |
| Next process | A priority queue, or a scan | A scan. Test code can wake any process without telling the simulator. It took 1.9% of a seed's CPU time. |
| Linearizability | Interval rules for each sector, or a search for each block | A search over orders, with memoization. Rules for single sectors cannot see a torn block. A matching read is ordered at once, and a failed write that nobody read is removed, so the search is nearly linear. |
| P1 | Count the nodes' replies, or watch the devices | The devices. A reply is what a bug in the sync would falsify. The monitor takes slices and fragments from the wire and looks for their checksums in completed device writes. |
| Fault timing | Uniform, or hooks in the product | Half of the faults follow a randomly chosen event counter, so rare paths get as many faults as common ones, without hooks. |
| Fault mix | All kinds in each seed, or a subset | A random subset, so that a kind repeats within a seed. The two were not compared. |

The P1 monitor shares the frame and batch decoders with the product. It matches a write to a batch by address and time,
so a concurrent write to the same block can hide one early acknowledgement. It sees only a fragment's last device write.

## The recorded run

100,860 new seeds all pass at commit 49005b6. They ran as 45 shards on separate machines, and were added up with `--merge`. Shard N
ran `--seed (7000000 + 5000 N) --seed-count 5000 --time-limit 680`, so each ran a prefix of its seeds.
[simulation-run.txt](../measurements/simulation-run.txt) is the output, with every counter.

| Total | Value |
|---|---|
| Successful requests and faults | At least 1,000 and 5 in each seed, without the operator's changes |
| Time | 81 simulated days in 68 CPU hours |
| Declared rare paths | All 104 were reached. The rarest is `fragments.drop_superseded`, in 16 seeds. |

No seed reaches the counters of NBD, TLS and the real etcd client, which the simulator does not run, `volume.root_too_large`, or the
four that the last section leaves to scripted tests.

The campaigns before it:

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| 1e965bd | 30,000, and 17,740 at density 3 | 4 and 3 | A volume deleted during its takeover |
| 78a900d | 12,938 | 4 | A cleanup that never resumed (3); retries in lockstep (1) |
| ea56c79 | 8,979 | 1 | The P1 monitor |
| 9b92b4b | 41,175 | 29, and 1 in a shard that did not finish | A fault that never ended |
| a8dfa02 | 100,000, and 8,877 at density 3 | 0 | |
| 377ae47 | 96,000 | 1 | A leader on a rolled-back etcd reused a disk ID |
| 45a3256 | 113,286 | 1 | Such a leader hid the rollback of a disk |
| 5c3fcf3 | 105,549 | 0 | |
| d86af86 | 103,793 | 1 | The harness: its operator exchanged the wrong device |

In that seed, 6127169, the operator removed a drained disk 0.3 s after a fault had moved it, and exchanged the device at the old
location. That left 11 machines, as status said. The operator now waits 10 s for the new location, so no seed removes a drained disk
during a move any more.

The two bugs with a rolled-back etcd were already in a8dfa02, whose 100,000 seeds passed. So a clean run of this size does not rule out bugs that
one seed in 100,000 finds.

Two bugs escaped all of them (`bugs.md`): one that an exception in the checker permitted, and one that needs a partition that
never ends. The schedule still has no such partition.

## Can the checks fail?

`make planted-bugs` catches all 9 variants of the six bugs and 3 bugs in snapshots (commit a8dfa02).

| Planted bug | Caught by |
|---|---|
| A batch is acknowledged at 9 slices | Seed 1, P1 |
| A chunk is committed at 9 fragments | Seed 2, P1 |
| A slice is acknowledged before its write | Seed 1, P1 |
| A fragment is acknowledged before its catalog record | The node's `CrashTest`. It survived 60 seeds, because the P1 monitor does not watch the catalog. |
| The device is opened without `O_DSYNC` | `DeviceTest`. No test covered this before. |
| Reads skip the lease check | `TakeoverTest` |
| An erased disk counts as "absent" | `TakeoverTest` |
| GC overwrites a newer write | Seed 1, P3 |
| Repair lists without a fence | `StaleWriterTest` |
| A snapshot's chunk is freed (3 variants) | Seeds 1 and 2, the snapshot workload |

## Wrong guesses

- The first space check listed nothing and passed 63 of 64 seeds. It sent version 1, and a node answers a superseded
  version with the newer range and no entries. Only its comparison with `used_bytes`, in the overwrite test, exposed
  that. The corrected check found a leak at once.
- The first P1 monitor reported a violation that was none. Repair had written a fragment before the gateway's delayed
  request arrived, so the node rightly answered without another device write. The monitor now remembers all writes.
- A write dropped with its connection cannot be ordered before later writes of a connection that was already open: a
  forwarded write may still be in the network. So the checker first required only that opening a session fences it. That exception hid a
  real violation (`bugs.md`), and is gone.
- Bit rot in a disk's catalog fails the whole disk at its next start, and 12 machines then cannot return to full
  redundancy. That is correct, so the schedule replaces such a disk, as an operator would.
- A process crash can interrupt a write after all of its sectors are stored. The restarted node rightly acknowledges the
  resent slice without another write, and the P1 monitor, which saw only completed writes, reported a violation (seed
  10137 at density 3). It now also sees an interrupted write whose bytes are all on the disk.
- The P1 monitor credited a slice to the machine that wrote it. Two disks were exchanged while a batch waited for its quorum, and
  both had written their slice in the same machine, so the monitor counted 9 for 10 disks on 10 machines (seed 400435 at commit
  ea56c79). It now follows a disk to its new machine, and counts each disk once.
- `fault.full_disk` wrote fragments until the disk refused one. On a slow disk sweep removed them as fast, so the fault never
  ended, and 30 of 41,175 seeds failed. All 30 pass when the writer stops after 5,000 fragments and nothing else changes. One of them
  (578202) showed a limit that remains: while an undecodable chunk holds a range's commit, its former homes cannot take another
  index, so on 13 machines a third move waited for the sweep of that chunk.
- The simulated operator removed a disk by force that had only been moved, which left 11 machines. It now replaces it. The
  log of seed 31, rerun at the commit where it failed, confirms this: disk 4 moved from node0 to node3, was removed by force,
  and was refused there.
- A surplus fragment was blamed on a delayed write, and covered by a periodic cleanup that the seeds ran every 120 s. That
  cause was real but one of four (`bugs.md`). For the delayed write, a durable fence over each gap between a disk's ranges was
  rejected: about 9,000 more fences per disk at full size do not fit the catalog of a small disk. A list of the unfenced
  ranges at the controller would be lost with each leader. The node keeps the gaps in memory, because its restart also ends the
  connections in which a write can be delayed.
- Two of 30,000 seeds passed although they counted `recovery.batch_lost`. The counter came before the decision was recorded,
  and no loss was recorded, since health would have shown it. The likely cause is a replaced recoverer that read retired lanes.
  The counter now follows the record.
- The schedule required a drain to end while its filler volume kept the cluster full. It now deletes that volume first.
- Three scripted races first passed without their fixes: a resend on a second lane, a merge of short chunks or the
  cleaner's own fences hid the bug. Each was then run against the reverted fix.

## Cost

`strew_simulate --seed-count 500 --jobs 20` at commit e1e146e, on a shared 32-core machine with a load average near 70:
2.05 CPU seconds and 57 simulated seconds per seed, with about 4,000 successful requests and 11 faults each. 499 seeds
passed; `bugs.md` has the other. At that rate 100,000 seeds take 57 CPU hours.

Searching every device write for each pending fragment took about a quarter of the CPU time in the first version. A
set of the last nonzero word of each write replaced that.

With full clusters, lowered queue limits and membership changes added, a seed took 1.94 CPU seconds (1,368 seeds, load
average near 50). The profile is flat: no function takes over 6%.

With `--fault-density 3`, 4 of 555 seeds failed, at 2.2 CPU seconds each, while 836 ordinary seeds of nearly the same code passed.
`recovery.corrupt_slice`, `recovery.batch_lost` and `recovery.possible_loss` need damage that the schedule's limits
exclude, so `TakeoverTest` scripts them. `fragments.catalog_full` needs about 20,000 fragments on one disk, so
`FragmentTest` scripts it. Clients must leave a disk's reserves free, so 30,000 seeds never reached `lanes.no_space`,
`lanes.waited_for_segment` or `fragments.split`. `fault.full_disk` fills a disk through the node's protocol, and reaches all three.

Later the profile was still flat, except for page faults (15%) and glibc's allocator (15%). Each line adds to the one before,
except the first two alternatives. Seeds 1 to 24, single runs on a shared host; the trace hash of the seed compared did not change.

| Change | CPU seconds per seed |
|---|---|
| None | 2.41 to 2.82 |
| Alternative: glibc with huge pages | 2.46 |
| Alternative: mimalloc alone | 2.17 |
| mimalloc on huge pages, test data that vectorizes, `memchr` instead of `memmem` | 2.48, against 2.82 in the same minute |
| 32 seeds per child process, which reuses the heap | 1.74; system time fell from 0.50 s to 0.02 s |

Profile-guided optimization with ThinLTO was built once. On 4 seeds it took 1.06 s against 1.21 s for the unchanged binary,
which is no more than the changes above gain, so it was left out. The rest is the product's own code, and its cost is the
number of messages.
