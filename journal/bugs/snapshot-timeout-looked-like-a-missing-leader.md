# A snapshot's timeout looked like a missing leader

**Found by** an independent test. `strew snapshot create` said "no controller answers as the leader" while only the volume's gateway was cut off from the controllers.

**Cause.** The leader waits 10 s for a capture, but the HTTP server waits 3 s for the leader.

**Fix.** If its last call goes unanswered, the HTTP server lists the volume's snapshots. If a leader answers that, the error says that the snapshot did not finish. The capture's timeout stays, because with a shorter one a slow capture would never finish.

**Cost.** If the leader is lost during a snapshot, the error can come 0.5 s later per silent controller.

**Test.** `tests/system/control/test_snapshot_timeout_is_reported_as_a_missing_leader.py`.
