# The lane limit kept a journal on a failed disk

**Found by** an independent test of the core. On 13 machines with a light load, 7 short node pauses were followed by one disk failure. Health stayed `degraded`, a drain never ended, and after three
replaced disks writes failed with all machines up.

**Cause.** Each pause moved the journal to a new lane. The old one kept a complete batch, which nothing needed to rewrite, so it was never retired. At 8 lanes none was added, and if all had the failed disk, none was
better to evacuate to.

**Fix.** From 6 lanes on, the batches of the inactive ones are rewritten, so that they retire. A lane is added beyond the limit if the active one has a failed member or no quorum.

**Cost.** One flush after about every three lane changes. **Test:** `test_lane_limit_keeps_journal_on_a_failed_disk.py`.
