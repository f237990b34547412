"""An owner without clients that reaches only the nodes keeps its volume, and the volume's sole client is refused.

Trigger: gateway0 has served a volume, and its client has disconnected. It then loses the controllers and the other
gateways, but not the nodes. A client connects to gateway1, as when the guest is started there.

Cause: JournalTable::is_takeover_due in src/controller/journals/takeover_policy.cc requires a lost lease, and the
alternative, a handoff, needs a connection between the owner and a controller.

Control: gateway0 is cut off only from gateway1.
"""

import time

import nbd

from cluster_helper import CONTROLLERS, IS_CONTROL, MIB, Cluster, connect_nbd, exit_with_verdict

DATA = b"w" * 4096

with Cluster() as cluster:
    handle = cluster.create_volume("vm", 16 * MIB, "gateway0")
    handle.pwrite(DATA, 0)
    handle.shutdown()
    uri = cluster.get_uri("vm", "gateway1")
    time.sleep(2)
    cluster.run_local(
        "partition", "--from", "gateway0", "--to", ",".join(["gateway1", *([] if IS_CONTROL else CONTROLLERS)])
    )
    start_time = time.monotonic()
    try:
        is_served = bytes(connect_nbd(uri).pread(len(DATA), 0)) == DATA
    except nbd.Error as error:
        print(error)
        is_served = False
    seconds = time.monotonic() - start_time
exit_with_verdict(not is_served, f"the sole client was {'served' if is_served else 'refused'} after {seconds:.0f} s")
