# The stand-ins announced no cluster version

**Found by** a run of `bench.control_plane`, which never started: `strew status` said that each node "supports cluster version 1, but version 2 is active".

A new cluster starts at version 2, and a process that announces no versions counts as one of version 1. The stand-ins build their own heartbeats and requests for a journal,
and lacked that field. They now fill it as nodes and gateways do.

`test_control_plane_benchmark_reports_worst_figures` and `test_stand_ins_on_several_hosts_return_after_a_stopped_leader_and_a_power_loss` cover it. Both are marked `long`.
