"""The configurations of the main job, and their rooflines. docs/benchmarks.md explains them."""

import dataclasses
import random
from dataclasses import dataclass

from bench.reference_cluster import (REFERENCE_DISK_BYTES, REFERENCE_DISK_BYTES_PER_SECOND,
                                     REFERENCE_LINK_BYTES_PER_SECOND, REFERENCE_MACHINE_COUNT)

READ_BYTES_PER_LOST_BYTE = {"Reed-Solomon": 8, "Clay": 2.75}

SMALL_REQUEST_OPTIONS = ("--sizes", "4K,8K,12K,16K", "--write-percent", 75, "--pattern", "zipf", "--volume-skew", 0.8,
                         "--uniform-read-percent", 50)
CLOUD_OPTIONS = ("--preset", "cloud", "--volume-skew", 0.8, "--uniform-read-percent", 50)
# Small requests saturate only the disks of the journals' lanes. These saturate every link in both directions.
SATURATING_OPTIONS = ("--sizes", "4M", "--write-percent", 40, "--pattern", "uniform", "--depth", 4, "--threads", 4)


@dataclass(frozen=True)
class Profile:
    """Each field is also a command-line option."""
    machines: int
    disks_per_machine: int
    bandwidth_divisor: int  # 0 is unthrottled.
    iops: int  # 0 is a closed loop that saturates the cluster.
    failures: int
    # With a focused fill, the failing disks hold lost_mib in all. With an even fill, each disk holds fill_mib_per_disk.
    lost_mib: int = 3815
    fill_mib_per_disk: int = 16
    disk_mib: int = 5120
    volumes: int = 32
    gateways: int = 4
    warmup_seconds: int = 3
    timeout_seconds: int = 1800
    # If set, half of the failures lose this much, and the projection scales the slope between the two sizes.
    small_lost_mib: int = 0
    quiet_seconds: int = 0  # The least time without repair traffic before a failure.
    peak_percent: int = 0  # If set, replaces iops by this share of the highest rate that the cluster serves.
    cloud_load: int = 0  # 1 replaces the small requests by the cloud load.

    @property
    def load_options(self) -> tuple[object, ...]:
        request_options = CLOUD_OPTIONS if self.cloud_load else SMALL_REQUEST_OPTIONS
        return (*request_options, "--rate", self.iops) if self.iops else SATURATING_OPTIONS

    @property
    def bandwidth_scale(self) -> float:
        return 1 / (self.bandwidth_divisor or 1)

    @property
    def disk_bytes_per_second(self) -> int:
        return round(REFERENCE_DISK_BYTES_PER_SECOND * self.bandwidth_scale) if self.bandwidth_divisor else 0

    @property
    def link_bytes_per_second(self) -> int:
        return round(REFERENCE_LINK_BYTES_PER_SECOND * self.bandwidth_scale) if self.bandwidth_divisor else 0

    def compute_roofline_seconds(self, lost_bytes: float, code: str) -> float:
        """Counts neither the clients' traffic nor metadata."""
        link_seconds = READ_BYTES_PER_LOST_BYTE[code] / REFERENCE_LINK_BYTES_PER_SECOND
        disk_seconds = (READ_BYTES_PER_LOST_BYTE[code] + 1) / (self.disks_per_machine * REFERENCE_DISK_BYTES_PER_SECOND)
        return max(link_seconds, disk_seconds) * lost_bytes / (self.machines * self.bandwidth_scale)

    def project_transfer_seconds(self, seconds: float, lost_bytes: float) -> float:
        """Scales to an 8 TB disk among 200 machines at the reference bandwidth."""
        return (seconds * (REFERENCE_DISK_BYTES / lost_bytes) * (self.machines / REFERENCE_MACHINE_COUNT)
                * self.bandwidth_scale)


# The warm-up lasts until the journals are full and flushes have begun.
LATENCY = Profile(24, 12, 10, iops=14400, failures=5, fill_mib_per_disk=128, warmup_seconds=8)
FULL_RATE = dataclasses.replace(LATENCY, machines=14, bandwidth_divisor=1, iops=21000, failures=10,
                                small_lost_mib=960, quiet_seconds=60)

PROFILES = {
    "small": Profile(24, 4, 10, iops=4800, failures=2, lost_mib=0, fill_mib_per_disk=96, disk_mib=256,
                     warmup_seconds=5),
    "full-rate": FULL_RATE,
    # On 32 cores, a machine then has the processor time of a real one, and a gateway the request rate of a real one.
    "quarter-rate": dataclasses.replace(FULL_RATE, bandwidth_divisor=4, iops=5250, gateways=28, volumes=28, failures=1,
                                        lost_mib=3072, small_lost_mib=0, quiet_seconds=0, warmup_seconds=5),
    "peak": dataclasses.replace(FULL_RATE, peak_percent=80, failures=4, quiet_seconds=0),
    "latency": LATENCY,
    "doubled": dataclasses.replace(LATENCY, bandwidth_divisor=5),
    "disk-bound": dataclasses.replace(LATENCY, disks_per_machine=4, iops=4800),
    "overload": dataclasses.replace(LATENCY, bandwidth_divisor=50, iops=0, failures=1, lost_mib=1024),
    "unthrottled": dataclasses.replace(LATENCY, bandwidth_divisor=0, iops=100, failures=3, warmup_seconds=1),
    # 200 nodes take 100 s to open their connections to each other.
    "spread": Profile(200, 12, 250, iops=100, failures=10, quiet_seconds=110),
    "literal": Profile(200, 12, 2000, iops=10, failures=1, quiet_seconds=110),
    "wide": Profile(1000, 12, 1000, iops=20, failures=1, fill_mib_per_disk=4),
}


def draw_profile(generator: random.Random) -> Profile:
    """Returns an evenly filled shape with links of 20 to 125 MB/s, whose clients use 10% of their journals' disks."""
    machine_count, disks_per_machine = generator.randint(13, 40), generator.randint(1, 12)
    disk_count = machine_count * disks_per_machine
    profile = Profile(machine_count, disks_per_machine, generator.randint(10, 62), iops=0, failures=1, lost_mib=0,
                      fill_mib_per_disk=min(1024, 32768 // disk_count), warmup_seconds=12)
    journal_disk_count = min(disk_count, 12 * profile.gateways)
    disk_bytes_per_request = 0.75 * 12 * 8192  # A write takes two sectors on each disk of a lane.
    return dataclasses.replace(
        profile, iops=round(0.1 * journal_disk_count * profile.disk_bytes_per_second / disk_bytes_per_request))
