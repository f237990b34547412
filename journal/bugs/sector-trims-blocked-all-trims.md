# Sector trims made all trims fail on a full cluster

**Found by** an independent test of full clusters. After about 8,900 trims of 512 bytes on 12 disks of 128 MiB, every trim of every volume failed with ENOSPC, so the cluster
stayed full. After a gateway restart, the takeover sometimes never ended.

**Cause.** A trim of part of a block was admitted as a trim, without a check of space, but it stores the rest of the block. Those records used the reserve of flushes, and then
the journal reached the limit for trims with data that could not be flushed.

**Fix.** A partial trim of a stored block is a third kind of write. It has the journal limit of ordinary writes. On a full cluster a gateway accepts such blocks up to a quarter of that
limit, and only while flushes can write. The allowance returns with the free space. A partial trim of a hole stores nothing and stays a trim. The whole blocks of an unaligned trim
are applied first, so the space that they free admits its edges.

**Not chosen.** Admitting them as plain writes is simpler, but the first `fstrim` of a misaligned partition would then pause the guest that is freeing the space.

**Cost.** Beyond the allowance a partial trim gets ENOSPC. No design avoids that: the trimmed bytes must read as zeros, and under a snapshot the new block frees nothing.

**Tests:** `test_sector_trims_block_all_trims_on_full_cluster.py`. `RandomFullClusterTest` has the same steps, but passed with the bug put back.
