# Volumes never left a silent owner that could not write

**Found by** an independent test of the core, in two forms. An owner that was cut off from 3 nodes and the controllers failed all writes, through every gateway. With one node dead, an owner that was
cut off from 4 more failed all reads.

**Cause.** A silent gateway was taken over only when 5 live nodes reported no renewal of its lease. The other path, for an owner that cannot write, needed that owner's own heartbeats.
An owner without a lease stops them on purpose, and so disabled both.

**Fix.** A silent owner counts as unable to write if no lane has 10 machines that report its renewals. As before, it is then replaced only for a client on a gateway that can write.

**Cost.** If 3 nodes are cut off from the controllers together with an owner that does reach them, such a client causes a takeover that was not needed.

**Test:** `test_volumes_never_leave_a_silent_unwritable_owner.py`.
