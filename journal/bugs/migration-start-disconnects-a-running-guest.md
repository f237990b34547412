# The start of a migration disconnected a running guest

**Found by** an independent test of [the fix for paused guests](paused-guest-migrates-with-a-running-write.md), which caused it. A running guest's write was outstanding in a gateway restart
and completed, and the idle guest then migrated. A write in the migration's first second did not complete. A source that exited in that second stayed listed, and `volume delete` was refused.

**Cause.** The gateway's only evidence that a guest had run since its reconnect was a new request. Without one it closed the connection at `SET_LOG_BASE`, and QEMU reconnects after 1 s with the queues suspended.

**Fix.** Linux stores its position in the available ring's `used_event` field after each completion, even without `VIRTIO_F_EVENT_IDX`. Only the guest writes that field,
so a change since the queue's start also proves that it has run. QEMU then stops the queues itself, and the connection stays open. There is no cost per request.

Two alternatives were rejected by reading the code. Running a request that was added between the close and the reconnect can lose a write, because the migration may have completed meanwhile.
Counting the close as the client's own would allow a rollback under a guest that is about to reconnect.

**What remains.** The gateway still closes the connection of a guest that has stayed paused, has received no completion since its reconnect, or has a driver that does not write `used_event`.
Both effects remain for those. `strew volume fence` removes the listed source. Letting the guest complete a new request before it migrates avoids both.

**Test.** `test_migration_start_disconnects_a_running_guest.py`. Both cases with a running guest fail without the fix. The case with a paused guest is expected to fail.
