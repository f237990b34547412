"""With gateway.threads above 1, a reload closes an NBD connection whose negotiation has lasted far less than 3 s.

Trigger: a client connects before SIGHUP, and names its export 0.5 s later. Its volume belongs to the second thread.
A client without that delay is hit too, in about 1 of 40 reloads under a stream of connections.

Cause: drain_threads in src/cli/gateway_reload.cc lets each thread wait for its own negotiations, all at the same
time. The second thread has finished when the first one passes the connection on, and Connection::try_save_state
drops it.

Control: gateway.threads is 1.
"""

import os
import signal
import socket
import struct
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict


def negotiate_during_reload(cluster, name):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(20)
        connection.connect(cluster.get_uri(name).split("socket=")[1])
        connection.recv(18, socket.MSG_WAITALL)
        os.kill(cluster.get_pids()["gateway0"], signal.SIGHUP)
        time.sleep(0.5)
        try:
            connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
            connection.recv(10, socket.MSG_WAITALL)
            connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 1, 0, 512))
            return len(connection.recv(16 + 512, socket.MSG_WAITALL)) == 16 + 512
        except ConnectionError:
            return False


with Cluster("--set", f"gateway.threads={1 if IS_CONTROL else 2}") as local_cluster:
    names = [f"vm{index}" for index in range(4)]
    handles = [local_cluster.create_volume(volume_name, 16 * MIB) for volume_name in names]  # They keep their threads.
    failure_count = 0
    for volume_name in names:
        owner = local_cluster.get_json("volume", "show", volume_name)["gateway"]
        is_served = negotiate_during_reload(local_cluster, volume_name)
        print(f"volume={volume_name} owner={owner} is_served={is_served}")
        failure_count += not is_served
        time.sleep(1)
exit_with_verdict(failure_count > 0, f"{failure_count} of {len(names)} reloads closed a negotiation of 0.5 s")
