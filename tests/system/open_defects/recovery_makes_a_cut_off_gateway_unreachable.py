"""After `strew recover`, the volumes of a gateway that is cut off from the controllers hang at the other gateways.

Trigger: gateway0 reaches the nodes and the other gateways but no controller, and etcd is lost and recovered.

Cause: StateRecovery::record_unconfirmed_addresses (src/controller/control_log/state_recovery.cc) withdraws its
address, and only a direct heartbeat restores it. The gateway renews its lease through the nodes, so no takeover
starts, and JournalTable::locate_volume returns an empty serving_address.

Control: etcd and the controller restart without a loss.
"""

from cluster_helper import MIB, connect_nbd, exit_with_verdict
from identity_helper import Site, compare_content, make_content, write_content
from recovery_helper import cut_off_from_controllers, lose_etcd_and_recover, run_with_timeout

content = make_content(1, 4 * MIB)
with Site() as cluster:
    with cut_off_from_controllers(cluster, ["gateway0"]):
        handle = cluster.create_volume("database", len(content))
        write_content(handle, content)
    lose_etcd_and_recover(cluster)
    uri = cluster.get_uri("database", "gateway1")
    result = run_with_timeout(lambda: compare_content(connect_nbd(uri), content), 40)
    print("at the owner:", run_with_timeout(lambda: compare_content(handle, content), 5), flush=True)
exit_with_verdict(result != (0, []), f"a read through gateway1 gave {result}; expected (0, [])")
