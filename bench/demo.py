"""`make demo`: the main job at a size that suits two cores, with its data in the system's temporary directory."""

import sys
import tempfile

from bench import rebuild

DEMO_OPTIONS = ["--profile", "small", "--machines", "16", "--disks-per-machine", "2", "--gateways", "2",
                "--volumes", "4", "--fill-mib-per-disk", "48", "--disk-mib", "128", "--bandwidth-divisor", "50",
                "--iops", "200", "--failures", "1", "--warmup-seconds", "1", "--data-directory", tempfile.gettempdir()]

if __name__ == "__main__":
    rebuild.main(DEMO_OPTIONS + sys.argv[1:])
