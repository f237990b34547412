"""After `strew recover`, snapshots and resizes fail for the volumes of a gateway that is cut off from the controllers.

Promise: running gateways keep their volumes in a recovery. The same commands succeed before it.
Trigger: gateway0 reaches the nodes but no controller, and etcd is lost and recovered.
Cause: StateRecovery::record_unconfirmed_addresses withdraws its address, and only a direct heartbeat restores it. It
keeps its lease, so no takeover starts. locate_for_capture refuses, and call_through_node relays to an empty address.
Control: etcd and the controller restart without a loss.
"""

from cluster_helper import MIB, exit_with_verdict
from identity_helper import Site
from recovery_helper import cut_off_from_controllers, lose_etcd_and_recover

with Site() as cluster:
    with cut_off_from_controllers(cluster, ["gateway0"]):
        handle = cluster.create_volume("database", 4 * MIB)
        handle.pwrite(b"a" * MIB, 0)
    cluster.run_command("snapshot", "create", "database", "before")
    cluster.run_command("volume", "resize", "database", "--size", "8M")
    lose_etcd_and_recover(cluster)
    results = [cluster.try_command("snapshot", "create", "database", "after"),
               cluster.try_command("volume", "resize", "database", "--size", "16M")]
    handle.pwrite(b"b" * MIB, 0)
errors = [result.stderr.strip() for result in results if result.returncode != 0]
exit_with_verdict(bool(errors), f"the commands failed with {errors}; expected no error")
