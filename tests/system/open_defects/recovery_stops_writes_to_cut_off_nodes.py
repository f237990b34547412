"""`strew recover` takes running nodes out of service that reach the gateways but no controller, and writes stop.

Trigger: 3 of 12 nodes cannot send heartbeats to the remaining controller. etcd is lost, the other nodes restart, and
the cluster is recovered.

Cause: StateRecovery::record_unconfirmed_addresses (src/controller/control_log/state_recovery.cc) cannot tell the
restarted nodes from a rehearsal, and clears the addresses of the 3. The running gateways then drop those addresses.

Control: etcd and the controller restart without a loss.
"""

from cluster_helper import MIB, exit_with_verdict, list_nodes
from identity_helper import Site, make_content, write_content
from recovery_helper import cut_off_from_controllers, lose_etcd_and_recover, run_with_timeout

content = make_content(1, 4 * MIB)
with Site() as cluster:
    with cut_off_from_controllers(cluster, list_nodes(3)):
        handle = cluster.create_volume("database", len(content))
        write_content(handle, content)
    result = run_with_timeout(lambda: write_content(handle, content), 15)
    assert result is None, f"a write before the loss of etcd gave {result}"
    lose_etcd_and_recover(cluster, restarted_nodes=list_nodes(12)[3:])
    result = run_with_timeout(lambda: write_content(handle, content), 40)
    print(cluster.get_status()["problems"], flush=True)
exit_with_verdict(result is not None, f"a write on the open connection gave {result or 'success'}")
