# A takeover ignored restored disks, and `loss revert` discarded intact writes

**Found by** independent model-run tests. A gateway died, and all nodes started on older images. Status said to restore the disks or to run `strew loss revert`. Restoring all 12 changed
nothing, and the revert then returned old data for 20 of 20 acknowledged writes that were on the disks.

**Cause.** A member's last page was final for the life of the recoverer, also if it came from a rolled-back disk.

**Fix.** Until the journal is decided, the scanner reads a member again whenever the view shows that its disk has restarted. The view may be behind an operator who restores and reverts
at once, so the revert itself also makes every member answer again.

The restored disks end the wait by themselves only if enough others prove where the journal ends. Nothing shows that a restored image is the latest one, so after more than 4 the operator still has to
confirm with the revert, which then keeps all that the disks have. Status now says so.

**Cost.** A revert waits for members that have gone down since their first answer, as it would after a restart of the recoverer.

**Tests:** `TakeoverReadsDisksAgainThatWereRestored` and `RevertWaitsForDisksThatAreBeingRestored`.
