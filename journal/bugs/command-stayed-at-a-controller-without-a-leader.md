# A command stayed at a controller that could not reach the leader

**Found by** a review of the control plane, and reproduced with a partition.

**Symptom.** Every command failed while the first controller of the configuration was cut off from the others.

**Cause.** The command line chose a controller by its ping, and took its 503 as final.

**Fix.** After such a 503 it asks the other controllers for 2 s each, and repeats the request at one that reaches the leader. A change is repeated only if no leader had bound it,
because a second request would otherwise act twice.

**Cost.** Without any leader, a command fails up to 4 s later.

**Test.** `control/test_command_fails_at_a_controller_without_a_leader.py`.
