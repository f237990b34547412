"""A reload whose config raises gateway.threads onto an occupied port passes its check, and the gateway then exits.

Trigger: gateway.threads is raised from 1 to 2 while another process listens on the port after --listen, here
gateway1. All connections close. Each later start fails in the same way until the config is changed back.

Cause: the check of run_gateway in src/cli/roles.cc returns before any listener is opened, and check_reload in
src/cli/gateway_reload.cc does not test the ports of new threads.

Control: gateway1, whose thread count stays 1, has been stopped, so that the port is free.
"""

import signal
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, try_read

DATA = b"w" * 4096

with Cluster() as cluster:
    handle = cluster.create_volume("vm", 16 * MIB)
    handle.pwrite(DATA, 0)
    if IS_CONTROL:
        cluster.kill_processes(["gateway1"], signal.SIGTERM)
    config_path = cluster.directory / "strew.toml"
    config_path.write_text(config_path.read_text().replace("[gateway]\n", "[gateway]\nthreads = 2\n"))
    cluster.send_signal(["gateway0"], signal.SIGHUP)
    time.sleep(10)
    result, is_running = try_read(handle, len(DATA), 0), "gateway0" in cluster.get_pids()
    print((cluster.directory / "logs/gateway0.log").read_text().splitlines()[-1])
exit_with_verdict(
    result != DATA,
    (
        f"the gateway {'runs' if is_running else 'has exited'}, and a read returned "
        f"{'the data' if result == DATA else result}"
    ),
)
