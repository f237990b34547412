# A dead client's forwarded write blocked the fence, and then every open

**Found by** an independent test of clients. On a full cluster, a vhost-user client sent one write through a forwarding gateway and exited. `volume fence` then failed, and no gateway
opened the volume, so it could not be trimmed either.

**Cause.** The write waited for space at the owner, without a deadline. A fence ends local writes with their sessions, but for forwarded ones it only revoked the tokens of those that had not arrived.
Every open waits for the fenced writes.

**Fix.** A fence cancels the arrived writes too. It still waits for the journal afterwards, so one that was already submitted is ordered before the next session.

**Test:** `test_forwarded_write_blocks_the_fence_on_a_full_cluster.py`.
