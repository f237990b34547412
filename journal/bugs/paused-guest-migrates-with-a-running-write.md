# A paused guest migrated with a running write

**Found by** an independent test of migrations. A guest was paused in a gateway restart, and migrated while its write waited for a quorum. The destination refused the guest.
After a reset it wrote the block again, the partition healed, and the source's old write replaced the acknowledged one.

**Cause.** QEMU 7.2 starts a paused guest's queues when it reconnects, and stops them only when the run state changes, which the migration of a paused guest does not do.
The start of the log did not suspend a device with a running request. So the source's next session repeated it.

**Fix.** If the guest has added no request since its reconnect and one is running, the gateway answers `SET_LOG_BASE` with a close. That drops the request, as a crash would, and the destination
runs it under its tag. The source reconnects with the log on, and so stays suspended. QEMU handles a close at this message explicitly (`vhost_migration_log`).

Two alternatives were rejected by reading the code. A suspension at the end of the session misses a write that waits within a session. An error reply makes QEMU abort.

**Cost.** The gateway cannot tell a paused guest from an idle one, which then reconnects too. A request that it submits in that second waits for its next one or for the end of the migration.
A source that exits within that second stays listed as a client, like one that exits in a gateway restart.
A [later fix](migration-start-disconnects-a-running-guest.md) exempts most running guests.

**Test.** `test_paused_guest_migrates_with_a_running_write.py`. Its first version sometimes passed without the fix. If the restart takes about 2 s, the other gateway takes the volume over and
commits the forwarded write, whose tag then stops the repeat: 2 of 2 such runs passed, and 8 of 8 without a takeover failed. The test now fixes the owner, and has a case for each.
