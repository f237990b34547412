"""A short run of the independent check. `make test-independent` is the long one."""

from bench.local_cluster import PORTS_PER_LOCK, reserve_ports
from tests.system.independent import driver


def test_promises_hold_through_rebuild_crash_and_four_destroyed_machines(tmp_path):
    with reserve_ports(PORTS_PER_LOCK) as base_port:
        assert driver.main(["--seed", "1", "--output-directory", str(tmp_path), "--max-write-seconds", "10",
                            "--base-port", str(base_port),
                            "--scenarios", "fail_disk", "kill_all_processes", "destroy_four_machines"]) == 0
