"""After the loss of etcd in a rolling upgrade, status claims that the new version is active, and never names
`recover`.

Trigger: the controllers run strew_next_release, which must be beside STREW, and the nodes do not yet, as in step 2
of docs/upgrades.md. Then etcd is erased. In the control, the controllers are not upgraded.

Cause: the leader creates a provisional cluster at its highest version. LeaderTerm::handle
(src/controller/leader_term.cc) calls admit_node_version before check_cluster_id, so no heartbeat reaches
declare_outdated.
"""

import os
import shutil
import signal

from operator_helper import (
    CONTROLLERS, Cluster, ETCD_MEMBERS, IS_CONTROL, MIB, STREW, exit_with_verdict, wait_until, write_content,
)

with Cluster(gateway_count=1) as cluster:
    write_content(cluster.create_volume("vm1", MIB), os.urandom(MIB))
    cluster.binary = STREW if IS_CONTROL else STREW + "_next_release"
    cluster.restart_processes(CONTROLLERS, signal.SIGTERM)
    cluster.binary = STREW
    cluster.wait_until_healthy()
    cluster.kill_processes(ETCD_MEMBERS)
    for member in ETCD_MEMBERS:
        shutil.rmtree(cluster.directory / member)
    cluster.run_local("start", *ETCD_MEMBERS)
    names_recovery = wait_until(lambda: "strew recover" in str(cluster.get_status()["problems"]), 30, 1)
    problems = cluster.get_status()["problems"]
exit_with_verdict(
    not names_recovery, f"status {'names' if names_recovery else 'does not name'} `strew recover`: {problems[:2]}"
)
