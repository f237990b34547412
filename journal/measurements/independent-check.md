# The independent check

## Problem

The simulator and the cluster tests were written by the authors of the code, and share its decoders and its assumptions.
The check in `tests/system/independent/` was written from the requirements and the user docs, before reading any source or test.

## Options

| Decision | Options | Choice |
|---|---|---|
| Checker | Rules on unique values per sector, or a search per block | The search. Trims all write the same zeros, and a torn block is valid sector by sector. The search agrees with an enumeration of all orders on 1,500 random histories. |
| Search cost | All values, or merge those that no read saw | Merge them, and drop failed writes that no read saw. No block has reached the limit of 500,000 states. |
| Faults | One random mix, or scenarios | Both. A mix must permit every error, so only scenarios can show a needless refusal. |
| Snapshots | A separate model, or operations of the same history | A snapshot is a read of the whole volume, and a rollback or clone is a write. |

## Can it fail?

Three bugs of `scripts/plant_bugs.py` were built into the binary.

| Bug | Result |
|---|---|
| Acknowledge a batch at 9 | 704 writes acknowledged with 9 machines |
| GC overwrites a newer write | 721 blocks not linearizable |
| Skip the lease check | **Missed at first**, in 87,634 requests. Stalled writes filled the queues of the isolated gateway, so it got no more reads. With one more connection that keeps reading from a stalled gateway, and with the owner as the target, 9 blocks were not linearizable. |

## Findings

- **A dead gateway's write replaced newer, acknowledged writes** (seed 9, 79 blocks). It had been forwarded, and waited at the owner for
  10 machines when its gateway was killed. It took effect 5 s later, over writes on connections that had been open all along. Only a new
  connection fenced forwarded writes, and the simulator required only that, but the docs said that a gateway's exit suffices. The
  docs and the check were first weakened to match the code. The owner now orders such a write before later ones (`bugs.md`), and both
  are strict again.
- P7 failed on small clusters, where a share is 1 to 1.5 fragments: 1.82 to 2.33 times the share in 8 rebuilds on 13 machines, 1.34 to
  1.99 in 8 on 14 (and once 2.10), and 1.00 to 2.00 in 8 on 16. On 13 machines it reached 5.8 when some machines had one disk, and 6.4
  after two machines had returned half rebuilt, because only those were eligible. The docs and the check were first narrowed to 16
  machines. The planner has since been fixed, and the check asserts P7 at every size ([rebuild-balance.md](../design/rebuild-balance.md)).
- A disk stays failed after an I/O error until its node restarts. The docs said that it returns by itself.
- A gateway that is paused for longer than the write timeout refuses a write with ENOSPC on a healthy cluster. The docs now say so.
  So did a takeover of 9.8 s with 2 machines down, with a message that blamed too few machines. Both needed the check's shortened
  timeout of 10 s, so it now uses the default of 20 s.
- libnbd 1.14's Python module leaks each `nbd.Buffer` of an asynchronous command, which cost the recorder 15 MB/s. Plain `bytes` and
  `bytearray` do not leak.

## Review of replaced fault tests

| Change | Verdict |
|---|---|
| The repair test's fake drops by fragment index | As strict. It follows the node's rule, and the tests still count complete chunks. |
| The full-cluster test restarts with `local up` | As strict |
| It waits for `is_full` before the restart | Weaker: the trim and the delete could run on a cluster with room. It now fills the cluster again. |
| `LostMachineIsRebuiltOnce` waits for half of the bytes | Weaker: the bound grew from 600 to 905 simulated seconds. It is 600 again. |
| The P1 monitor sees interrupted writes | Right for crashes, but it also counted a write that returned EIO. That now counts only once it is read back. |
| The P1 monitor ignores spare slices | As strict: it only counts fewer slices. |
| The schedule replaces a force-removed disk | Weaker: after any forced removal it restarted two nodes and replaced any first disk that was not up. It now needs a move too, restarts no other node, and replaces only a missing or failed disk. |
| The filler volume is deleted before a drain must end | As strict. The drain has the same timeout, and must now also resume after a full cluster. |
| `LateDrop*` expects a conflict; `ReturningDisk*` sets its former window; sector data is a progression | As strict. No assertion on the state changed, and every word is still compared. |
