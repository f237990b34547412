"""Health is `ok` while a client's gateway is paused and its request waits, if the volume has another client elsewhere.

Trigger: two processes have one volume open, through two gateways, as with a shared disk or in a live migration. One
gateway pauses, and its client never reconnects. In the control the volume has only that client.

Cause: count_disconnected_volumes (src/controller/http/health.cc) skips each volume that has any connection to a
gateway that is up. It does not compare the identity of that connection with the recorded client's.
"""

import signal
import subprocess
import sys
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict

CLIENT_PROGRAM = """
import nbd, sys, time
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
while True:
    handle.pwrite(bytes(4096), 0)
    time.sleep(0.05)
"""


def main():
    with Cluster() as cluster:
        cluster.run_command("volume", "create", "vm", "--size", 16 * MIB)
        clients = []
        try:
            for gateway in ["gateway1"] if IS_CONTROL else ["gateway0", "gateway1"]:
                clients.append(subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, cluster.get_uri("vm", gateway)]))
                time.sleep(1)
            cluster.wait_until_healthy()
            cluster.send_signal(["gateway1"], signal.SIGSTOP)
            time.sleep(15)
            status = cluster.get_status()
            if any(client.poll() is not None for client in clients):
                raise RuntimeError("a client has exited")
        finally:
            for client in clients:
                client.kill()
    exit_with_verdict(
        status["health"] == "ok",
        f"after a write has waited for 15 s, health is {status['health']}: {status['problems']}",
    )


main()
