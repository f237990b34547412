# A suspended gateway listed old chunks

**Found by** a search for other users of the lease after [the stale read](suspended-gateway-served-a-stale-read.md), and reproduced in the simulator.

**Cause.** The owner's list of a volume's chunks relied on the lease, which a stopped clock extends. Only `strew verify` uses that list, so nothing
was deleted, but it could check the chunks from before a takeover in place of the current ones.

**Fix.** The list waits for the same confirmation as a read. The remaining uses of the lease only report whether a gateway can write. Deletions and sweep
records do not use it: they follow from acknowledged records, which every successor keeps.

**Cost.** One round trip for each page. **Test:** `ListsNoChunksAfterItIsReplaced`.
