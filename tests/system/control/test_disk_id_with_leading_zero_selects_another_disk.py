"""A disk ID with a leading zero is decimal, or is refused."""

from known_defect import assert_promise


def test_disk_id_with_a_leading_zero_selects_no_other_disk(start_cluster):
    cluster = start_cluster(machine_count=13)
    cluster.wait_for_health("ok")
    expected_ids = [10] if cluster.try_command("disk", "drain", "010").returncode == 0 else []
    draining_ids = [disk["id"] for disk in cluster.get_disks().values() if disk["is_draining"]]
    assert_promise(draining_ids == expected_ids, f"`disk drain 010` drains disks {draining_ids}")
