# A forwarder without controllers failed its client after a handoff

**Found by** an independent test of clients. A gateway that was cut off only from the controllers gave EIO and ENOSPC once its volume had moved, or its owner had stopped.

**Cause.** [An earlier fix](gateway-cut-off-from-controllers.md) asked the leader through a node only when a client opened the volume.

**Fix.** The lookup of an owner does so too, once the last known owner has failed a query, and so does the refresh of idle routes. For a detached volume it asks the leader to offer it to another gateway.

**Test:** `test_forwarder_without_controllers_fails_after_a_handoff.py`.
