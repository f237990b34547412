"""A short run of the independent check. `make test-independent` is the long one."""

from tests.system.independent import driver


def test_promises_hold_through_rebuild_crash_and_four_destroyed_machines(tmp_path):
    assert driver.main(["--seed", "1", "--output-directory", str(tmp_path), "--max-write-seconds", "inf",
                        "--scenarios", "fail_disk", "kill_all_processes", "destroy_four_machines"]) == 0
