# A token expired while its payload was in transfer

**Found by** the release check of 0.3.0, and traced by independent model-run tests. On slow disks or starved cores, writes took 10 to 24 s, or got ENOSPC or a path error on a healthy cluster.

**Cause.** A contended token was revoked by its age, also while its payload waited for credit or was arriving. Each repeat sent the payload again, and used a byte of the probe's magic number.
A handoff under a local write did the same. An NVMe write also waited for its admission permit with its token, while NBD writes waited for that token with their permits.

**Fix.** [A lease that progress renews](../design/write-order.md). A local write defers a handoff. An NVMe write takes its permit first, and gives it up if its data takes 50 ms, so that a slow host holds none.

**What remains.** A write that loses its position three times still uses up the probe's bytes. An independent test saw that ENOSPC once with mixed releases and paused gateways, and 4 times in a run that filled the cluster. It was not isolated.

**Test.** `JitterTest.ForwardedWriteWhoseTransferOutlastsItsLeaseIsSentOnce`, which used to expect the repeat, and `LocalWriteTest`.
