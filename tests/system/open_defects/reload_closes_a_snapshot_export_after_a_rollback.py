"""A reload closes the plaintext NBD connection of a snapshot export whose volume was rolled back since it was opened.

Trigger: a backup reads a snapshot, the volume gets `snapshot rollback --force`, and the gateway SIGHUP.

Cause: SnapshotSession::save_session in src/gateway/routing/snapshot_exports.cc saves the volume's export name from
the time of the open. The rollback's fence has changed it, so Connection::reopen_export gets kNotFound.

Control: no rollback.
"""

import signal
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, connect_nbd, exit_with_verdict, try_read, wait_until

DATA = b"s" * 4096

with Cluster() as cluster:
    volume = cluster.create_volume("vm", 16 * MIB)
    volume.pwrite(DATA, 0)
    volume.shutdown()
    cluster.run_command("snapshot", "create", "vm", "nightly")
    export = connect_nbd(cluster.run_command("snapshot", "uri", "vm", "nightly", "--gateway", "gateway0"))
    if not IS_CONTROL:
        cluster.run_command("snapshot", "rollback", "vm", "nightly", "--force")
    time.sleep(3)
    assert try_read(export, len(DATA), 0) == DATA
    cluster.send_signal(["gateway0"], signal.SIGHUP)
    assert wait_until(lambda: "gateway_reloading" in (cluster.directory / "logs/gateway0.log").read_text(), 20)
    result = try_read(export, len(DATA), 0)
exit_with_verdict(result != DATA, f"the read after the reload returned {'the data' if result == DATA else result}")
