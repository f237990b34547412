# A vhost-user disk hung after a close while it was stopped

**Found by** an independent test of guests. A guest was paused during a gateway restart or takeover. It then never saw a resize, and its disk hung at the next restart.

**Cause.** If the socket closes while the device is stopped, QEMU 7.2 removes its handlers and never installs them again (`vhost_user_async_close_bh`).

**Fix.** The gateway replaces the session of a stopped device without a close, and a [holder process](vhost-migration-lost-dirty-pages.md) keeps the socket over a restart.

**Still open.** QEMU does the same if the gateway exits within the handshake of a reconnect. The connection may then still be in the listener's backlog, where no holder can have it.
It takes two exits in a row, the second within that handshake. The gateway's own process cannot prevent it: the kernel resets the backlog when the listener's last descriptor closes, and QEMU then has no handler that a later gateway could reach.
Only a permanent second process that owns the listeners could. If it merely held the connections, it would freeze each guest's other devices and its monitor for the whole outage, because QEMU's main loop
waits for each reply. It would have to answer the handshake itself, and close once the queues have started. That has not been built.

**Test.** `test_vhost_disk_hangs_after_a_close_while_it_is_stopped.py`. Its case of the handshake is expected to fail.

The first version started the holder only after the drain, and an independent test restarted the gateway during it. The holder now starts at the first message of a stop.

Another paused the guest under a hung gateway, which never read that message. QEMU then aborted at `cont`, or the disk hung. A running device now has a holder too, which closes the socket with the gateway unless a stop is waiting in it.
That costs one process for each device.
