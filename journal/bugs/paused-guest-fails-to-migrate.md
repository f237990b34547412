# A guest that was paused in a gateway restart failed to migrate

**Found by** an independent test of migrations. The destination QEMU exited with `VQ 1 size 0x80 < last_avail_idx 0x0 - used_idx 0x1`, and the source reported `failed` or `completed`.

**Cause.** QEMU 7.2 starts a paused guest's queues when it reconnects, and migrates its old `last_avail_idx` without `GET_VRING_BASE`.
The gateway has meanwhile completed an outstanding request, so the used index is ahead.

**Fix.** The gateway [closes the connection at the start of the log](paused-guest-migrates-with-a-running-write.md) also if a used index differs from the one in `SET_VRING_BASE`.
QEMU then takes `last_avail_idx` from the used ring. The cost is the same.

**Test.** `test_paused_guest_fails_to_migrate_after_a_gateway_restart.py`. It also covers a running guest, and a cancelled migration.
