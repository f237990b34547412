# A forwarded vhost-user write took effect twice

**Found by** a review, and reproduced by an independent test of guests: with one write of A and one of B, another client read A, B, A.

**Cause.** A forwarded write kept the write timeout, and the device repeats every refused write. The owner can refuse a write that it has already
submitted to its journal.

**Fix.** A vhost-user write has no timeout on any route, so the owner never refuses it after the submission. The timeout was kept to detect a paused owner,
but the RPC connection already fails after 4 s without a keepalive. It has no cost.

**Still open.** If the reply is lost, because a gateway exits or the connection to the owner breaks, the write is repeated, as an NBD client repeats it
after a reconnect. Telling whether the first attempt took effect needs an identity for each write in the journal and in everything that replaces the
journal at a flush, handoff or takeover. That was not attempted. Failing the write instead would give the guest an I/O error for each restart. It takes a second
writer of the same block during the first write.

**Test.** `test_forwarded_vhost_write_takes_effect_twice.py` has both cases. The second is expected to fail.
