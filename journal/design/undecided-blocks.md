# Undecided batches and possible losses

## The problems

| Found by | Behavior |
|---|---|
| `LastBatchWithSevenSlicesIsReportedAsAPossibleLoss`, which asserted it | A write with 10 slices, 3 of them erased, returned its old data with success. Status said "possible loss". |
| Seed 7820036 | The same report after a rollback of 4 disks, where nothing was lost. The random runs had to clear it. |
| The manual | An undecided batch made its volumes read-only, and an undecided root made them unreadable. |
| The manual | A journal without any slice of a committed batch was never served. With 10 damaged disks in a lane it was served at once, possibly stale. |

## What no takeover can know

Let `s` be the last batch of a gateway that dies before any message leaves it after the tenth reply. Split the lane into `P` (7 disks), `D` (3) and `A` (2).

- Run 1: `P` and `D` store their slices, and the client gets its acknowledgement. The slices for `A` are lost with the gateway.
- Run 2: only `P` stores its slices, and the client gets nothing.

A disk's state depends only on the messages that it has received. `P` and `A` receive the same ones in both runs, and so does the controller. Now destroy `D`,
or return it to a copy from before `s`. Every remaining byte is equal in both runs, so a takeover gives the same answer in both. Seven slices do not give
the new data. The old data is wrong in run 1, and an error is needless in run 2. The argument does not depend on whether the rollback is detected.

If `D` is rolled back unnoticed and all disks restart, run 2 needs no fault but a power loss. A power loss must need no operator, so there the answer
has to be the old data. Only the writer can separate the runs:

| Option | Verdict |
|---|---|
| Acknowledge at 12 slices, or at 10 after a second round trip that stores the commit watermark | Exact, and not built. Each write would wait for the slowest disk or for two round trips, and the write p99 already misses its limit. |
| Code batches 6+6, so that 10 slices survive 4 losses | Exact for 4 faults, and not built: a third more journal bytes on every link and disk. |
| **Send the watermark at once if a member is known to miss the batch** | Built. Nothing waits for it, and a busy journal sends no more batches. On a degraded lane the window falls from 0.2 s to one message. `WriteOnADegradedLaneGivesAnErrorAfterThreeRollbacks` kills the gateway after 5 ms. |

## The answer for each kind of damage

| Damage that could explain the missing slices | Before | Now |
|---|---|---|
| Restarts and undetected rollbacks | Old data | The same |
| Up to 4 detected rollbacks | Old data, and a report | As in the next row |
| 3 or 4 destroyed or corrupt disks | Old data, and a report | Reads fail until the blocks are overwritten or an operator reverts them. |
| 5 damaged disks, or a lost earlier batch | EIO | The same |

The second row was first built to return the old data without a report, because a rollback of 4 disks stops their nodes, which itself causes run 2. That made
run 1 a silent stale read, and the spin model had to permit it. It was undone: an error in run 2 costs only time. The random runs therefore play the
operator after a rollback of 4 disks, and then check every read.

The third row was tried earlier as a permanent loss, and refuted: in run 2 it destroys acknowledged data. The reversible form loses nothing in either run.
It costs run 2 one command, after a fault that needs an operator anyway, and none if the client repeats its write.

Blocking a whole journal for a batch without slices needed better evidence first. One corrupt slice made a disk's answer void for every batch, so 10 disks with
one corrupt slice each could not show where the journal ends. A disk now tells the highest sequence that it has found corrupt.

## Blocking only the addresses

| Option | Verdict |
|---|---|
| Mark the blocks as lost, and restore them later | The earlier content would be collected meanwhile. |
| A new kind of extent, with the earlier content at shadow addresses | Overwrites need no code, but the index, GC and snapshots all get a new case. |
| A set in the root, and a record that removes blocks from it | Wrong on paper: that record is in every slice, and the overwrite is not. If their batch is undecided too, the removal survives without the write. |
| **A set in the root, and a flag on flushes and carry-forwards** | Built. Any other write removes its blocks, atomically. The earlier content stays where it is, so GC and sweep need nothing. |

[disk-rollback.md](disk-rollback.md) expected that sweep and GC must stop, because an undecided batch may refer to chunks. They need not: one slice restores
every record but the small writes, and an unacknowledged write may take effect. So the adoption applies those records whatever the decision will be. Until it
is recorded, another recoverer could discard them, so reads of their blocks and the sweep wait.

The first version had each owner read the former journal again. That restarted the 60 s after which an erased disk counts as destroyed, which two existing tests
noticed. The recoverer now passes its evidence on.

A snapshot of such a volume is refused: its content could otherwise change later.
