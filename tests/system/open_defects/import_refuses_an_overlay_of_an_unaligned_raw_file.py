"""`volume import --format qcow2` refuses an intact overlay whose raw backing file ends within a sector.

Promise: G91, import copies an image exactly, and refuses only a damaged one.
Trigger: a raw backing file of 500,001 bytes, which QEMU pads with zeros. The control pads the file to a whole sector.
Cause: check_qcow2_chain (src/cli/transfer/image_files.cc) calls check_whole_sectors, which no option overrides. The
message's advice, to import that file alone, omits the overlay's data.
"""

import subprocess

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

with Cluster(gateway_count=1) as cluster:
    base_path, path = cluster.directory / "base.raw", cluster.directory / "disk.qcow2"
    base_path.write_bytes(b"b" * (500_224 if IS_CONTROL else 500_001))
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-b", base_path, "-F", "raw", path], check=True)
    subprocess.run(["qemu-io", "-c", "write -q -P 7 0 64k", path], check=True)
    subprocess.run(["qemu-img", "check", "-q", path], check=True)
    result = cluster.try_command("volume", "import", "vm1", path, "--format", "qcow2")
exit_with_verdict(result.returncode != 0, result.stderr.strip() or "the image was imported")
