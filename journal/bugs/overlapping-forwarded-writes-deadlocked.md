# Overlapping forwarded writes deadlocked

**Found by** independent model-run tests. Without any fault, no large write of a volume completed for up to 8 s at a time.

**Cause.** A write with a later token held the volume's RPC credit while it waited for an older one, which waited for that credit. Only the older token's expiry ended it, and each expiry doubled the next.

**Fix.** A payload that needs credit is sent only [in its turn](../design/write-order.md). The reproduction's longest write then took 1.2 s, of 1,399.

**Test.** `WriteOrderTest.LaterWriteDoesNotTakeTheCreditOfAnOlderOne`, `WriteOrderPropertyTest` and `write_order.pml`.
