"""The manual's backup cannot run on a cluster whose gateways have --nbd-tls.

Trigger: gateways with --nbd-tls. The control uses a unix socket.

Cause: the blocks of docs/backup.md pass the output of `strew snapshot uri` or `strew volume uri` to qemu-img,
without credentials. QEMU has no nbds:// scheme, so `--credentials` does not help either. The snapshot stays.
"""

import os

from manual_helper import FIRST_BACKUP, run_backup_block
from operator_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict

with Cluster("--nbd-transport", "unix" if IS_CONTROL else "tls", gateway_count=1) as cluster:
    image_path = cluster.directory / "vm1.raw"
    image_path.write_bytes(os.urandom(MIB))
    cluster.run_command("volume", "import", "vm1", image_path, "--format", "raw")
    exit_status = run_backup_block(cluster, FIRST_BACKUP, cluster.directory)
exit_with_verdict(exit_status != 0, f"the first backup exited with {exit_status}")
