# A gateway restart during a live migration corrupted the guest

**Found by** an independent test of guests. A vhost-user guest read 16 MiB late in a migration, its gateway restarted, and the migration
completed. The guest's page cache was wrong on the destination, and so was its copy of that data on the volume. Nothing reported an error.

**Cause.** The only record of the pages that the gateway writes is QEMU's dirty log. When the socket closes, QEMU 7.2 marks the device as
stopped before it reads the log, and frees the log unread. The gateway also closed the socket itself, after a takeover.

The project's migration tests missed it. Their load rewrites its read buffers with the CPU, which marks them again. They also used `-m 256`,
with which that test saw QEMU's emulation lose dirty pages by itself, so all guests now have 262,152 KiB.

**Fix**, in three layers:

1. QEMU sees no close during a migration. A session that ends is replaced on the same connection. A holder process keeps the socket, the
   memory, the log and the events when the gateway exits. It fails QEMU's requests to stop the device, after which QEMU reads the log and takes
   the queues' positions from the used rings. Otherwise it replays the configuration to the next gateway.
2. If the holder dies too and QEMU reconnects, the gateway marks every page in the new log.
3. If the migration completes before that, no back end can repair the memory. The used ring's flags, which migrate with the guest, say that
   a log was never read, and the destination's gateway refuses the queue. The volume stays intact, and the source can continue.

Marking every page at a reconnect is not enough by itself: a gateway that dies while QEMU drains its queues makes the migration complete at once.

**Cost.** One process for each migrating or stopped device. QEMU blocks for up to 60 s if it needs another reply while no gateway runs.

**Test.** `test_vhost_guest_has_wrong_data_after_gateway_restart_during_migration.py` checks the page cache and an O_DIRECT buffer after a restart,
a kill, a takeover and a resize at five stages, and has a case for each further layer. Without the fix, a restart, kill or takeover during the
copy and a kill before the completion gave wrong data.

An independent test of this fix had layer 3 refuse intact guests: one that was paused across a restart, and one whose earlier migration was cancelled without a gateway. The flag is now set only
when a request runs under the log, and the holder clears it at a cancellation.

## Why layer 3 cannot keep the memory

This is an argument from QEMU's behavior, and nothing more was built. Once the gateway and its holder are both dead, the socket is closed, QEMU frees the log, and the migration can complete
without any message to a back end. So only something done earlier, or on the destination, could help.

| Option | Why it fails |
|---|---|
| The destination's gateway writes the pages again | It would need to know that the guest has not changed or reused each page since. A page that the guest has changed was sent, and a repetition would corrupt it. No back end sees which those are. |
| Have QEMU read the log before each completion | The protocol has no such request. |
| Complete no request during a migration | The guest's disk would stop for the whole migration, on every migration. |
| A further process keeps the socket, such as systemd's descriptor store | This works until that process dies too, so it raises the number of kills and does not remove the case. QEMU would block until a gateway returns, which must then resume the holder's conversation. It is the one option left, and is untried. |

The cause can be removed only in QEMU, by reading the log before it is freed. `test_guest_keeps_its_data_when_it_migrates_while_disconnected` is expected to fail.
