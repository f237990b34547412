# A takeover did not wait for arriving pages

**Found by** an independent test of takeovers: with slow links, or many journals at one gateway, committed batches became undecided although
every disk worked.

**Cause.** The recoverer waited 2 s after the lease, whatever it was receiving.

**Fix.** It also waits for each member whose latest request has not failed. A dead peer fails it within 4 s. Waiting only for disks that the
controller shows as up did not work: reading a journal makes a slow disk suspect.
My first test stalled the streams with a packet limit, and failed: the RPC client closes a connection that delivers nothing, so such a disk is silent, which is right.

**Cost.** A slow disk delays the whole takeover while a batch depends on it, and a hung one does for 20 s. **Test:** `SlowPagesLeaveNoBatchUndecided`.

An independent test measured that cost: with an undecided batch and one hung disk, no block was served for 24 s, against 9 s before this fix. A node now refuses a page while its
device is hung, which gives 8.9 s in `test_hung_disk_delays_an_undecided_takeover.py`. A hang that the node had not detected when the request arrived still cost 20 s.
That test met the case once takeovers began after 2 s, so the node now also ends the request that fences the lane.
Ending every request was wrong: a disk at 24 KiB/s seems hung in each large read, and never delivered its page in `SlowPagesLeaveNoBatchUndecided`.
