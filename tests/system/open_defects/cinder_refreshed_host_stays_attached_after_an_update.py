"""A host keeps write access to an available volume if its attachment was refreshed, updated and then deleted.

Promise: G81, a detached host cannot write. docs/openstack.md: after an update with another host, the previous host is
detached at the volume's next attach or detach.
Trigger: os-initialize_connection for the attached host, an update of the attachment with another host, and its
deletion. The control omits os-initialize_connection.
Cause: the refresh user is no predecessor of any record, and terminate_connection removes the leftover users only of
the host in its own connector (AttachmentUsers.find_leftover_users).
"""

from cinder_helper import can_write, enroll_host, run_cinder
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

FIRST_CONNECTOR, SECOND_CONNECTOR = ({"nqn": f"nqn.2027-01.test:{name}", "host": name} for name in ("first", "second"))

with Cluster(disk_size="128M") as cluster, run_cinder(cluster) as cinder:
    host = enroll_host(cluster, FIRST_CONNECTOR["nqn"])
    volume = cinder.create_object("volume", size=1)
    attachment, connection_info = cinder.attach_volume(volume, FIRST_CONNECTOR)
    assert can_write(host, connection_info)
    if not IS_CONTROL:
        cinder.run_action(volume, "os-initialize_connection", "in-use", connector=FIRST_CONNECTOR)
    cinder.send_request("PUT", f"/attachments/{attachment}", {"attachment": {"connector": SECOND_CONNECTOR}})
    cinder.send_request("DELETE", f"/attachments/{attachment}")
    cinder.wait_for_status("volume", volume)
    is_attached = can_write(host, connection_info)
exit_with_verdict(is_attached, f"the volume is available, and its first host can write: {is_attached}")
