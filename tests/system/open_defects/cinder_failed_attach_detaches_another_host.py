"""A failed attach detaches another host, whose guest is running, if that host once had a temporary connection.

Promise: G77 and G81, a detach disturbs only the host that it names, and multi-attach works.
Trigger: os-initialize_connection and os-terminate_connection for an attached host. At any later time, an attach of
another host fails, here because its NQN is invalid. The control omits the temporary connection.
Cause: terminate_connection stores a pending detach that never expires, and remove_export, which Cinder also calls after
a failed attach, removes all users of that host (integrations/cinder/strew_cinder/driver.py).
"""

from cinder_helper import can_write, create_multiattach_type, enroll_host, run_cinder
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

GUEST_CONNECTOR = {"nqn": "nqn.2027-01.test:compute1", "host": "compute1"}
INVALID_CONNECTOR = {"nqn": "invalid", "host": "compute2"}

with Cluster(disk_size="128M") as cluster, run_cinder(cluster) as cinder:
    host = enroll_host(cluster, GUEST_CONNECTOR["nqn"])
    volume = cinder.create_object("volume", size=1, volume_type=create_multiattach_type(cinder))
    _, connection_info = cinder.attach_volume(volume, GUEST_CONNECTOR)
    for action in () if IS_CONTROL else ("os-initialize_connection", "os-terminate_connection"):
        cinder.run_action(volume, action, "in-use", connector=GUEST_CONNECTOR)
    request = {"attachment": {"volume_uuid": volume, "connector": INVALID_CONNECTOR}}
    assert cinder.try_request("POST", "/attachments", request)[0] >= 400
    is_attached = can_write(host, connection_info)
exit_with_verdict(not is_attached, f"after the failed attach of compute2, compute1 can write: {is_attached}")
