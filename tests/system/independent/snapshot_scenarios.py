"""Scenarios for snapshots, rollbacks and clones. Snapshots and one clone outlive them, and so undergo all faults.

A snapshot is recorded as a read of the whole volume during its command, and a rollback or a clone as a write.
"""

import collections
import concurrent.futures
import contextlib
import time

from tests.system.independent.client import BlockingClient
from tests.system.independent.cluster import wait_until
from tests.system.independent.harness import VOLUME_SIZES
from tests.system.independent.history_file import DISCONNECTED, SECTOR_SIZE, ZERO_ID, Operation, expand_runs

MAX_SNAPSHOT_COUNT = 5

Snapshot = collections.namedtuple("Snapshot", "volume name runs")


@contextlib.contextmanager
def crash_concurrently(harness, volume):
    """Kills and restarts the volume's owner, the leader or a node at about the time of the enclosed command."""
    cluster, generator = harness.cluster, harness.generator
    name = generator.choice((harness.find_owner(volume), cluster.query("status")["leader"],
                             *harness.choose_processes("node", 1)))
    delay_seconds, down_seconds = generator.uniform(0, 0.06), generator.choice((0, 0, 6))

    def crash_and_restart():
        time.sleep(delay_seconds)
        cluster.kill_processes([name])
        time.sleep(down_seconds)
        cluster.start_processes([name])

    harness.log(f"kill {name} for {down_seconds} s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        crash = executor.submit(crash_and_restart)
        yield
        crash.result()


def run_until_effective(cluster, arguments, has_taken_effect):
    """Repeats a command whose failure leaves its outcome unknown."""
    wait_until(lambda: cluster.try_command(*arguments).returncode == 0 or has_taken_effect(),
               lambda: f"{arguments}: {cluster.try_command(*arguments).stderr}")


def has_volume(cluster, name):
    return any(volume["name"] == name for volume in cluster.query("volume", "list"))


def has_snapshot(cluster, volume, name):
    return any(snapshot["name"] == name for snapshot in cluster.query("snapshot", "list", volume))


def create_clone(harness, volume, snapshot_name):
    clone = harness.generate_name("clone")
    run_until_effective(harness.cluster, ("volume", "clone", volume, snapshot_name, clone),
                        lambda: has_volume(harness.cluster, clone))
    return clone


def delete_volume(cluster, name):
    run_until_effective(cluster, ("volume", "delete", name, "--permanent"), lambda: not has_volume(cluster, name))


def delete_snapshot(harness, snapshot):
    harness.log(f"delete snapshot {snapshot.name} of {snapshot.volume}")
    run_until_effective(harness.cluster, ("snapshot", "delete", snapshot.volume, snapshot.name),
                        lambda: not has_snapshot(harness.cluster, snapshot.volume, snapshot.name))
    harness.snapshots.remove(snapshot)


def read_snapshot(harness, volume, name):
    clone = create_clone(harness, volume, name)
    with BlockingClient(clone, harness.cluster.get_uris(clone), harness.unchecked_history) as client:
        runs = client.scan_volume()
    delete_volume(harness.cluster, clone)
    return runs


def verify_snapshots(harness):
    for snapshot in harness.snapshots:
        runs = read_snapshot(harness, snapshot.volume, snapshot.name)
        if expand_runs(runs).tolist() != expand_runs(snapshot.runs).tolist():
            harness.report_violation(f"snapshot: {snapshot.name} of volume {snapshot.volume} has changed")


def create_group_snapshot(harness, volumes):
    """Returns one Snapshot for each volume. The checker recognizes a group by its equal start and end."""
    name = harness.generate_name("snapshot")
    harness.log(f"create snapshot {name} of {volumes}")
    with crash_concurrently(harness, volumes[0]):
        start = time.monotonic()
        run_until_effective(harness.cluster, ("snapshot", "create", ",".join(volumes), name),
                            lambda: all(has_snapshot(harness.cluster, volume, name) for volume in volumes))
        end = time.monotonic()
    snapshots = [Snapshot(volume, name, read_snapshot(harness, volume, name)) for volume in volumes]
    for snapshot in snapshots:
        harness.history.append(Operation(snapshot.volume, "snapshot", 0, snapshot.runs, start, end))
    harness.snapshots += snapshots
    return snapshots


def create_snapshot(harness, volume):
    create_group_snapshot(harness, [volume])


def choose_snapshot(harness):
    if not harness.snapshots:
        create_snapshot(harness, harness.generator.choice(list(harness.uris)))
    return harness.generator.choice(harness.snapshots)


def take_snapshots(harness):
    """A snapshot under load is the volume at one instant, and the deletion of others does not change it."""
    with harness.record_window("snapshots", [DISCONNECTED]):
        for _ in range(4):
            create_snapshot(harness, harness.generator.choice(list(harness.uris)))
        while len(harness.snapshots) > MAX_SNAPSHOT_COUNT - harness.generator.randrange(3):
            snapshot = harness.generator.choice(harness.snapshots)
            with crash_concurrently(harness, snapshot.volume):
                delete_snapshot(harness, snapshot)
        harness.recover()
    verify_snapshots(harness)


def fence_stopped_clients(harness, volume):
    """A client that has stopped while it was disconnected blocks a rollback until it is fenced.

    A fence would also hide a stale client record or a late write, so a load without faults follows it.
    """
    def list_clients():
        return harness.cluster.query("volume", "show", volume)["clients"]

    time.sleep(1)  # The gateways report the connections that were closed.
    if list_clients():
        harness.cluster.retry_command("volume", "fence", volume)
        harness.uris[volume] = harness.cluster.get_uris(volume)
        harness.start_load([volume])
        time.sleep(2)
        harness.stop_load([volume])
        wait_until(lambda: not list_clients(), lambda: f"volume {volume} lists closed clients: {list_clients()}", 10)


def restore_snapshots(harness, snapshots):
    """Rolls back to one snapshot, or to those of one group."""
    cluster, volumes = harness.cluster, [snapshot.volume for snapshot in snapshots]
    harness.recover()
    arguments = ("snapshot", "rollback", ",".join(volumes), snapshots[0].name)
    if cluster.try_command(*arguments).returncode == 0:
        harness.report_violation(f"snapshot: volumes {volumes} were rolled back under load")
    harness.stop_load(volumes)
    runs_by_volume = {}
    for volume, _, runs in snapshots:
        fence_stopped_clients(harness, volume)
        sector_count = cluster.query("volume", "show", volume)["size_bytes"] // SECTOR_SIZE
        runs_by_volume[volume] = [*runs, [sector_count - len(expand_runs(runs)), ZERO_ID]]
    harness.log(f"roll back {volumes} to {snapshots[0].name}")
    with crash_concurrently(harness, volumes[0]):
        start = time.monotonic()
        cluster.retry_command(*arguments)
        end = time.monotonic()
        for volume, runs in runs_by_volume.items():
            harness.history.append(Operation(volume, "restore", 0, runs, start, end))
        harness.start_load()
    harness.read_all_volumes()


def roll_back_volume(harness):
    """A rollback is refused under load. Otherwise it restores the snapshot, and zeros beyond the snapshot's size."""
    with harness.record_window("volume rollback", [DISCONNECTED]):
        restore_snapshots(harness, [choose_snapshot(harness)])
        harness.recover()
    verify_snapshots(harness)


def delete_loaded_clones(harness):
    for clone in harness.uris.keys() - VOLUME_SIZES.keys():
        harness.stop_load([clone])
        fence_stopped_clients(harness, clone)
        with harness.open_client(clone) as client:
            client.scan_volume()
        for snapshot in [snapshot for snapshot in harness.snapshots if snapshot.volume == clone]:
            delete_snapshot(harness, snapshot)
        delete_volume(harness.cluster, clone)
        del harness.uris[clone]


def clone_volume(harness):
    """A clone starts with its snapshot's content, is independent of its parent, and protects the snapshot."""
    cluster = harness.cluster
    with harness.record_window("clone", [DISCONNECTED]):
        delete_loaded_clones(harness)
        snapshot = choose_snapshot(harness)
        with crash_concurrently(harness, snapshot.volume):
            start = time.monotonic()
            clone = create_clone(harness, snapshot.volume, snapshot.name)
            harness.history.append(Operation(clone, "restore", 0, snapshot.runs, start, time.monotonic()))
        harness.log(f"{clone} is a clone of {snapshot.name}")
        harness.uris[clone] = cluster.get_uris(clone)
        harness.start_load()
        if harness.generator.random() < 0.5:
            delete_snapshot(harness, snapshot)  # The history shows whether the clone keeps its content.
        harness.recover()
    verify_snapshots(harness)


SNAPSHOT_SCENARIOS = [take_snapshots, roll_back_volume, clone_volume]
