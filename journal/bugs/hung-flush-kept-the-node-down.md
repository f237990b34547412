# A hung flush kept a crashed node's port and disks

**Symptom.** One device hung in a cache flush, and its node was killed. The next node exited with `Address already in use`, so the machine's healthy disks stayed down too.

**Cause.** `IORING_OP_FSYNC` waits without interruption in a worker thread, which shares the process's descriptors and memory. `BLKDISCARD` and the
flush at the open did the same in threads of the node. A hung read or write needs no thread, and keeps only its own device.

| Option | Result, by reading Linux 6.1 |
|---|---|
| A thread with its own descriptor table | It still shares the memory, whose mapping keeps each ring, whose pending accept keeps the port |
| `IOCB_CMD_FDSYNC` of Linux AIO | The exit waits for it before it closes any descriptor |
| A guardian that shuts the listener down | Nothing releases the exclusive claim on the healthy devices |
| **A process for each block device** | Chosen |

**Fix.** `strew-flush` gets the node's open file, and runs its flushes and discards. It therefore keeps the lock of a hung device, and of no other. Each command brings a socket for
its reply, so any thread can wait on its own ring. That adds about 8 system calls to a flush. Journal appends are synchronous writes, and do not pass through it. If the process or a descriptor is
missing, the node runs the command itself, because failing a disk would be worse. Disk files are unchanged: a hung file system blocks in many more calls.

The units also have `TimeoutStopSec`, since systemd would wait 6 minutes for the process of the hung device, which exceeds the machine's grace period.

**The test depended on chance,** and timed out once on a loaded host. It hung the next flush, and tried again if that was a synchronous write's, behind which no thread waits. In 6 runs that took 2 to 19 attempts.
The server now hangs only a flush for which a thread is blocked, which took 1 or 2 attempts in 9 runs.
