# A rebuild that cannot fit

## Problem

One of 7 racks was lost at 87% usage. After the grace period, repair filled the other 12 machines down to its own reserve, which is below that of clients. Every write then
failed, although the manual promises that a rack's loss stops none. The rebuild could not complete, so the worst stripe tolerated no more failures than before.

The node already let repair wait for GC, but only for stripes with one lost fragment, and only while deletes arrived. With no garbage, it gave up after 3 s by design.

## Options

| Option | Verdict |
|---|---|
| Raise the reserve of the repair classes on the node | Rejected on paper: a full cluster could no longer replace a corrupt fragment in place, or complete a write that a node had missed. Neither needs a target, and both need the reserve. |
| Do not start a rebuild that cannot fit | Rejected on paper: each repaired stripe lowers the risk, and GC often frees the rest, as in `SpaceTest` |
| **The planner leaves the clients' headroom** | Chosen. Moves get targets only above it, and are planned again as space is freed. |

The first version had only one exception, for stripes with 3 lost fragments. That was wrong for large clusters: 1% of 2,400 disks is the data of 24, so the reserve of a completely full
cluster holds the whole rebuild of a dead disk, and that version would have left it degraded to protect writes that were refused anyway. So the reserve is also used when clients
have filled half of the headroom and the whole rebuild fits. Without "fits", a moment of garbage would have let an endless rebuild take the headroom for good.

## Result

In that scenario, with 14 machines of 192 MiB, 0 of 491 overwrites failed, at 95% used (one run of the first version; the exception does not apply there).

## Limits

- **The headroom does not carry sustained overwrites.** Each new plan takes what GC has freed, so garbage turns into rebuilt fragments until GC has nothing to collect. Overwrites also use
  half of the headroom at once, which enables the exception. With one client writing 128 KiB at 80% usage, one run got ENOSPC after 458 writes, and another fell to about 11 writes/s.
  At 82%, ENOSPC came after 815. With the rack down but not rebuilt, 5,000 and 2,700 writes in 60 s had no error. A budget by live bytes instead of free bytes has not been tried.
- The plan uses the usage of the last heartbeat. Clients that add data while a plan runs can still fill a target, and repair then continues into its reserve.
- The notice compares sums. It ignores that a stripe needs 12 distinct machines, so it can miss a shortage among machines of unequal size.
- The test with small overwrites later got ENOSPC too, in one of four runs, under the load of the full suite. That run was not traced. The test is marked as the same known defect, with its workload unchanged.
