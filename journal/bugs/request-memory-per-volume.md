# One volume's waiting requests blocked other volumes

**Found by** an independent test of memory limits. Reads at one volume's I/O limit, or writes without a quorum, delayed other volumes' requests of 256 KiB by over 30 s.
Unread large replies delayed a neighbor's small request by over 1 s.

**Cause.** All connections waited in one queue, and after 4 s nothing of 256 KiB could pass its head. That assumed that the memory is about to be released.
Every connection's first request also had the admission budget that is meant for clients of queue depth 1.

**Fix.** Each volume has its own queue, and a volume that holds little can always pass another's head with a smaller request. One volume leaves a quarter of the memory free, and writes a sixteenth.
The connections of a volume that already holds a whole budget use the budget of deep queues.

**Cost.** One volume with many connections gets about three quarters of the memory.

**Test.** `test_rate_limited_volume_blocks_other_volumes.py`, `test_blocked_writes_block_degraded_reads.py` and `test_unread_replies_delay_other_volumes.py`.

An independent test of this fix found that a waiting write still blocked reads of its own size. A connection's first read now passes it.

Blocked writes of many volumes still stopped reads of over 16 MiB, because a read needs four times its size free. Writes now leave at least 48 MiB, which suffices for another volume's read after 4 s. A read
that has to wait no longer queues behind a write. `test_blocked_writes_block_degraded_reads.py` reads 32 MiB too.
