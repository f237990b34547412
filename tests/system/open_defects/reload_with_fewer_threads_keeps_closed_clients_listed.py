"""After a reload with fewer threads, clients that disconnect normally stay listed, so deletion and rollback are
refused.

Trigger: gateway.threads is lowered from 2 to 1, and the gateway gets SIGHUP. Its connections stay open. Each client
then sends NBD_CMD_DISC. Those of the removed thread count until a fence.

Cause: GatewayThreads::resume_kept_connections in src/cli/gateway_threads.cc restores only
member.kept.front().clients(), so nothing reports the end of the records that have the start_id of another thread.

Control: the reload keeps 2 threads.
"""

import signal
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, wait_until

NAMES = [f"vm{index}" for index in range(4)]

with Cluster("--set", "gateway.threads=2", "--nbd-transport", "tcp") as cluster:
    handles = [cluster.create_volume(name, 16 * MIB) for name in NAMES]
    config_path = cluster.directory / "strew.toml"
    if not IS_CONTROL:
        config_path.write_text(config_path.read_text().replace("\nthreads = 2", "\nthreads = 1"))
    cluster.send_signal(["gateway0"], signal.SIGHUP)
    assert wait_until(lambda: "gateway_reloading" in (cluster.directory / "logs/gateway0.log").read_text(), 20)
    for handle in handles:
        handle.pwrite(b"w" * 4096, 0)
        handle.shutdown()
    time.sleep(8)
    errors = [
        result.stderr.strip() for name in NAMES if (result := cluster.try_command("volume", "delete", name)).returncode
    ]
    print(*errors, sep="\n")
exit_with_verdict(
    bool(errors), f"{len(errors)} of {len(NAMES)} deletions were refused after all clients had disconnected"
)
