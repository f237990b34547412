# An oversized index root blocked handoffs and rollbacks

**Found by** a [design review](design-review-upper-layers.md). It was reproduced in the simulator with a limit of 90 bytes instead of 500 KiB.

**Cause.** The catalog cannot store a larger root, and only further writes start the merge that shrinks it. By calculation, the real limit needs over 10 TiB of random 4 KiB writes together with
almost the most undecided ranges that a writable volume has (384 KiB). Write tags take at most 32 KiB and the base a few KiB, so a root without runs fits.

**Fix.** If the root fits without its runs, the refused handoff requests a merge, and the rollback gets a temporary error.

**Cost.** One rewrite of the index.

**Test.** `RootWithManyRunsTest.MergeMakesAHandoffPossible`.
