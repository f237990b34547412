"""`volume import` refuses a valid qcow2 file as truncated if it ends with an unpadded zstd cluster.

Promise: G91, import copies an image exactly, and refuses only a damaged one.
Trigger: compression_type=zstd, and a last cluster from `qemu-io write -c`. The control pads the file to a whole sector.
Cause: check_qcow2_is_complete (src/cli/transfer/image_source.cc) accepts a partial last sector only for deflate.
"""

import subprocess

from cluster_helper import IS_CONTROL, KIB, Cluster, connect_nbd, exit_with_verdict

with Cluster(gateway_count=1) as cluster:
    path = cluster.directory / "disk.qcow2"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-o", "compression_type=zstd", path, "1M"], check=True)
    subprocess.run(["qemu-io", "-c", "write -q -c -P 7 0 64k", path], check=True)
    subprocess.run(["qemu-img", "check", "-q", path], check=True)
    if IS_CONTROL:
        subprocess.run(["truncate", "-s", "%512", path], check=True)
    result = cluster.try_command("volume", "import", "vm1", path)
    assert result.returncode != 0 or connect_nbd(cluster.get_uri("vm1")).pread(64 * KIB, 0) == b"\7" * 64 * KIB
exit_with_verdict(result.returncode != 0, result.stderr.strip() or "the image was imported")
