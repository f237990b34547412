# Volumes stayed with a recoverer that could not adopt them

**Found by** an independent history checker. A gateway that reached 9 machines restarted, and writes and `volume fence` then failed on all gateways. So did the fence
when a recoverer was cut off from the controllers.

**Cause.** Such volumes are recorded under the closed journal, and the monitor of owners and the fence looked only at that journal's gateway.

**Fix.** Both look at the serving journal. A recoverer that is unwritable or silent is taken over for a fence, or for a client on a gateway that can write. A silent one
without volumes of its own is taken over at once. Only reassigning the closed journal was rejected: the old recoverer could still serve reads.

**Cost.** The recoverer's own volumes move too. **Test:** `test_volumes_never_leave_a_restarted_unwritable_gateway.py`.
