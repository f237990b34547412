# A counter called interrupted writes unrecoverable

**Found by** the [test at scale](../design/control-plane-scale.md), where `repair.unrecoverable_chunk_found` rose after a power loss. An independent test raised it in four more power
losses, and read back every acknowledged block.

**Cause.** It counted every chunk below 8 fragments, also one whose write never finished.

**Fix.** It is now `repair.incomplete_or_lost_chunk_found`. Only `loss.recorded` counts losses. The name has no test.
