# The source of a migration repeated old writes

**Found by** an independent test of clients. A guest submitted a write while its gateway was down, migrated, and overwrote the block. When the first gateway returned,
the source QEMU reconnected, and the old write replaced the acknowledged one.

**Cause.** QEMU starts the queues at a reconnect even if the guest no longer runs there, and the source's memory still has the request.

**Fix.** QEMU keeps the dirty log on until the guest runs again, so such a reconnect asks for the log. The gateway then starts no request until the guest adds one, the log ends, or QEMU
stops the device. In the last case the requests stay in the queue for whichever QEMU continues the guest.

A later independent test paused the guest before the reconnect, and migrated it afterwards. QEMU then starts the queues without the log, and does not stop them at the end of the migration.
So the start of the log now suspends them too, unless the guest has added a request since. If one is already running, the destination refuses the guest, as before.

**Cost.** A guest that reconnects just before or in a migration, and submits nothing further, waits for its outstanding requests until the migration ends.

**Test.** `test_migrated_source_replays_old_vhost_writes.py`.
