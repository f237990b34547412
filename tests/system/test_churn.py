"""What repair writes during churn, and in which order. Lost bytes and order come from the catalogs in the disk files,
and written bytes from the nodes' counters. `-rP` prints the measured figures."""

import time
from collections import Counter

import pytest

from bench.fault_injection import inject_disk_fault, kill_and_restart, partition_network
from bench.load_generator import LoadGenerator
from bench.local_cluster import GIB, MIB, wait_until
from bench.process_metrics import read_event_counts
from disk_catalog import list_fragments
from inspection import find_log_events, get_repair_written_bytes, wait_for_disk_state, wait_for_problem
from support import assert_fully_redundant, create_filled_load

pytestmark = pytest.mark.long

FRAGMENT_COUNT = 12
MAX_WRITTEN_PER_LOST_BYTE = 1.02
LINK_BYTES_PER_SECOND = MIB // 2
GRACE_SECONDS = 10
SHORT_GRACE = (f"controller.disk_grace_period={GRACE_SECONDS}s", f"controller.machine_grace_period={GRACE_SECONDS}s")
# Longer than controller.rebalance_delay, so that the copies of a rebalance would be counted.
SETTLE_SECONDS = 8


class FilledCluster:
    """A cluster without client load or merges, so that only repair changes its chunks."""

    def __init__(self, start_cluster, machine_count=18, disks_per_machine=2, data_bytes=GIB, settings=()):
        self.cluster = start_cluster(machine_count=machine_count, disks_per_machine=disks_per_machine,
                                     disk_size_bytes=GIB, settings=("gateway.merge_bandwidth=0", *settings))
        self.load = create_filled_load(self.cluster, 1, data_bytes)
        self.cluster.wait_for_health("ok")
        time.sleep(SETTLE_SECONDS)  # The journal is flushed.
        self.disks = list(self.cluster.get_disks().values())
        self.broken_disks = []
        self.initial_locations = self.list_locations()
        assert count_held_bytes(self.disks) >= 1.5 * data_bytes
        assert self.get_written_bytes() == 0

    def find_disks(self, machine):
        return [disk for disk in self.disks if disk["machine"] == machine]

    def list_locations(self):
        """Returns (chunk ID, fragment index, disk ID) for each fragment on a disk that the test has not broken."""
        return {(*key, disk["id"]) for disk in self.disks if disk not in self.broken_disks
                for key in list_fragments(disk["path"])}

    def count_fragments_by_chunk(self):
        return Counter(chunk_id for chunk_id, _ in {location[:2] for location in self.list_locations()})

    def get_written_bytes(self):
        """The tasks' counters omit writes that were cancelled in flight, and the disks' counters lag by a heartbeat."""
        task_bytes = read_event_counts(self.cluster, self.cluster.get_pids("node"))["repair.written_bytes"]
        return max(task_bytes, get_repair_written_bytes(self.cluster))

    def throttle_links(self):
        self.cluster.set_throttle(0, LINK_BYTES_PER_SECOND)

    def fail_disks(self, *machines):
        """Fails the first disk of each machine, and returns the bytes that they held then."""
        disks = [self.find_disks(machine)[0] for machine in machines]
        for disk in disks:
            self.cluster.inject_fault(disk["id"], "fail")
        for disk in disks:
            wait_for_disk_state(self.cluster, disk["id"], "failed")
        self.broken_disks += disks
        return count_held_bytes(disks)

    def wait_for_written_bytes(self, byte_count):
        wait_until(lambda: self.get_written_bytes() >= byte_count, f"repair has written {byte_count} bytes", 300)

    def assert_rebuild_incomplete(self, lost_bytes):
        written_bytes = self.get_written_bytes()
        print(f"event at {written_bytes / lost_bytes:.0%} of the rebuild")
        assert written_bytes < 0.9 * lost_bytes, "the rebuild ended before the event; lower LINK_BYTES_PER_SECOND"

    def wait_for_repair_end(self):
        self.cluster.wait_for_health("ok", 600)
        self.cluster.set_throttle(0, 0)
        time.sleep(SETTLE_SECONDS)
        wait_until(lambda: self.cluster.api.get("/v1/repair")["rebalance_state"] == "idle", "no rebalance runs")
        assert set(self.count_fragments_by_chunk().values()) == {FRAGMENT_COUNT}
        self.cluster.run_command("verify")
        self.load.verify_volumes()

    def assert_rebuilt_once(self, lost_bytes):
        self.wait_for_repair_end()
        written_bytes = self.get_written_bytes()
        print(f"written_bytes={written_bytes} lost_bytes={lost_bytes} ratio={written_bytes / lost_bytes:.3f}")
        assert 0 < written_bytes <= MAX_WRITTEN_PER_LOST_BYTE * lost_bytes

    def assert_only_missed_writes_repaired(self, missed_bytes):
        assert_fully_redundant(self.cluster)
        written_bytes = self.get_written_bytes()
        print(f"written_bytes={written_bytes} missed_bytes={missed_bytes}")
        assert written_bytes <= missed_bytes
        assert find_log_events(self.cluster, "controller", "disk_failed") == []
        locations = self.list_locations()
        assert self.initial_locations <= locations
        assert len(locations) == len({location[:2] for location in locations}), "a fragment is on two disks"

    def write_new_volume(self):
        uri = self.cluster.create_volume("new", 128 * MIB)
        LoadGenerator([uri], self.cluster.directory.parent / "new-load").fill_volumes()


def count_held_bytes(disks):
    return sum(sum(list_fragments(disk["path"]).values()) for disk in disks)


@pytest.mark.parametrize("fault", ["disk_pause", "machine_restart"])
def test_absence_within_grace_period_moves_only_missed_writes(start_cluster, fault):
    # With 13 machines, most new chunks have a fragment on node0, and a wrong decision would find a target.
    filled = FilledCluster(start_cluster, machine_count=13, data_bytes=512 * MIB,
                           settings=("controller.disk_grace_period=5m",))
    disks = filled.find_disks("node0")
    with (inject_disk_fault(filled.cluster, disks[0]["path"], "pause") if fault == "disk_pause"
          else kill_and_restart(filled.cluster, ["node0"])):
        filled.write_new_volume()
        time.sleep(20)
        held_bytes = count_held_bytes(disks)
    filled.wait_for_repair_end()
    filled.assert_only_missed_writes_repaired(count_held_bytes(disks) - held_bytes)


def test_partition_of_one_third_beyond_grace_period_moves_nothing(start_cluster):
    filled = FilledCluster(start_cluster, data_bytes=512 * MIB, settings=SHORT_GRACE)
    minority = [f"node{index}" for index in range(6)]
    majority = [name for name in filled.cluster.get_pids() if name not in minority and not name.startswith("etcd")]
    with partition_network(filled.cluster, minority, majority):
        wait_for_problem(filled.cluster, "strew machine fail")
        time.sleep(3 * GRACE_SECONDS)
    filled.wait_for_repair_end()
    filled.assert_only_missed_writes_repaired(0)


def test_second_failure_during_rebuild_writes_nothing_twice(start_cluster):
    filled = FilledCluster(start_cluster)
    filled.throttle_links()
    first_lost_bytes = filled.fail_disks("node0")
    filled.wait_for_written_bytes(first_lost_bytes // 4)
    second_lost_bytes = filled.fail_disks("node1")
    filled.assert_rebuild_incomplete(first_lost_bytes)
    filled.assert_rebuilt_once(first_lost_bytes + second_lost_bytes)


def test_disk_that_returns_during_rebuild_causes_no_extra_writes(start_cluster):
    filled = FilledCluster(start_cluster, settings=SHORT_GRACE)
    disk = filled.find_disks("node0")[0]
    lost_bytes = count_held_bytes([disk])
    filled.throttle_links()
    with inject_disk_fault(filled.cluster, disk["path"], "pause"):
        filled.wait_for_written_bytes(lost_bytes // 4)
    wait_for_disk_state(filled.cluster, disk["id"], "up")
    filled.assert_rebuild_incomplete(lost_bytes)
    filled.assert_rebuilt_once(lost_bytes)


def test_leader_killed_during_rebuild_writes_nothing_twice(start_cluster):
    filled = FilledCluster(start_cluster)
    leader = filled.cluster.get_status()["leader"]
    filled.throttle_links()
    lost_bytes = filled.fail_disks("node0")
    filled.wait_for_written_bytes(lost_bytes // 4)
    filled.cluster.kill_processes([leader])
    filled.assert_rebuild_incomplete(lost_bytes)
    filled.assert_rebuilt_once(lost_bytes)


def test_lost_machine_is_rebuilt_once(start_cluster):
    filled = FilledCluster(start_cluster, settings=SHORT_GRACE)
    filled.throttle_links()
    filled.cluster.kill_processes(["node0"])
    filled.broken_disks = filled.find_disks("node0")
    for disk in filled.broken_disks:
        wait_for_disk_state(filled.cluster, disk["id"], "failed")
    filled.assert_rebuilt_once(count_held_bytes(filled.broken_disks))


def test_stripes_that_lose_more_during_rebuild_are_repaired_first(start_cluster):
    filled = FilledCluster(start_cluster, machine_count=24, disks_per_machine=1, data_bytes=2 * GIB)
    filled.throttle_links()
    lost_bytes = filled.fail_disks("node0")
    filled.wait_for_written_bytes(lost_bytes // 10)
    lost_bytes += filled.fail_disks("node1", "node2")

    # The number of fragments that each chunk lacked when all three failures were known.
    lost_counts = {chunk_id: FRAGMENT_COUNT - count for chunk_id, count in filled.count_fragments_by_chunk().items()}
    history = [Counter(lost_counts.values())]
    assert min(history[0][lost_count] for lost_count in (1, 2, 3)) >= 16
    start_time = time.monotonic()

    def record_incomplete_chunks():
        counts = filled.count_fragments_by_chunk()
        history.append(Counter(lost_counts[chunk_id] for chunk_id, count in counts.items() if count < FRAGMENT_COUNT))
        if history[-1] != history[-2]:
            current_counts = Counter(FRAGMENT_COUNT - count for count in counts.values())
            print(f"{time.monotonic() - start_time:.1f} s: chunks that lack 3, 2, 1:",
                  [current_counts[count] for count in (3, 2, 1)], "incomplete chunks that lacked 3, 2, 1:",
                  [history[-1][count] for count in (3, 2, 1)], flush=True)
        return history[-1]

    is_repaired_first = {}
    for lost_count in (3, 2):
        wait_until(lambda: record_incomplete_chunks()[lost_count] == 0, f"no chunk of {lost_count=} is incomplete", 600)
        remaining_count, initial_count = history[-1][lost_count - 1], history[0][lost_count - 1]
        print(f"after {history[0][lost_count]} chunks of {lost_count=}: {remaining_count} of {initial_count} remain")
        # Less urgent work runs only on the nodes that have no urgent work left.
        is_repaired_first[lost_count] = remaining_count >= initial_count / 2
    assert is_repaired_first[3]
    filled.assert_rebuilt_once(lost_bytes)
    assert is_repaired_first[2], "most chunks that lacked 1 fragment finished before those that lacked 2"
