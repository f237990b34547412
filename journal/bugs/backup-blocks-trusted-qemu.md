# The manual's backup and restoration succeeded with wrong content

**Found by** an independent model-run test of 0.3.0.

**A failed writeback.** On a file system that reports ENOSPC only at a sync, such as NFS or a thin device, the nightly block exited with 0 and deleted the previous snapshot, and all 8,192 blocks of the restored volume were wrong.
`qemu-io` ignores the failed sync of its close, which consumes the error, so the block's own `sync` succeeded. The block now gives it a `flush` command, whose failure is its exit status.

**A truncated file.** The restoration wrote zeros for what a file of the chain lacked. It is now `strew volume import`, which [checks every file](import-accepted-damaged-sources.md). The nightly block checks its base.

**Tests.** `test_failed_nightly_copy_keeps_the_previous_snapshot_and_can_be_repeated` and `test_truncated_backup_is_neither_continued_nor_restored`.
