"""Scenarios for group snapshots, flattening and the trash."""

import concurrent.futures
import contextlib
import itertools
import threading
import time

from tests.system.independent.client import BlockingClient
from tests.system.independent.harness import VOLUME_SIZES
from tests.system.independent.history_file import DISCONNECTED, SECTORS_PER_BLOCK, ZERO_ID, HistoryWriter
from tests.system.independent.scenarios import destroy_four_machines, fail_disk
from tests.system.independent.snapshot_scenarios import (
    clone_volume, crash_concurrently, create_group_snapshot, delete_volume, has_snapshot, has_volume,
    restore_snapshots, run_until_effective, verify_snapshots)

# These blocks are in the last third of the smallest volume, which the load rarely overwrites.
DEPENDENT_WRITE_BLOCKS = range(1500, 2000)


@contextlib.contextmanager
def write_in_turn(harness, volumes):
    """Sends each write after the previous volume's has succeeded, so that different instants show in a group."""
    def write_until_stopped():
        history = HistoryWriter(harness.history_directory)
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(BlockingClient(volume, harness.uris[volume], history, 600))
                       for volume in volumes]
            block_indexes = itertools.cycle(DEPENDENT_WRITE_BLOCKS)
            while not stop.is_set():
                first_sector = next(block_indexes) * SECTORS_PER_BLOCK
                for client in clients:
                    client.execute_until_success("write", first_sector, SECTORS_PER_BLOCK)

    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_until_stopped)
        try:
            yield
        finally:
            stop.set()
        writer.result()


def delete_group_snapshot(harness, snapshots):
    cluster, volumes, name = harness.cluster, [snapshot.volume for snapshot in snapshots], snapshots[0].name
    with crash_concurrently(harness, volumes[0]):
        run_until_effective(cluster, ("snapshot", "delete", ",".join(volumes), name),
                            lambda: not any(has_snapshot(cluster, volume, name) for volume in volumes))
    for snapshot in snapshots:
        harness.snapshots.remove(snapshot)
        if has_snapshot(cluster, snapshot.volume, name):
            harness.report_violation(f"snapshot: volume {snapshot.volume} still has {name} of a deleted group")


def take_group_snapshots(harness):
    """The snapshots of a group have one instant. Through crashes, its commands change all volumes or none."""
    with harness.record_window("group snapshots", [DISCONNECTED]):
        for index in range(3):
            volumes = harness.generator.sample(list(VOLUME_SIZES), harness.generator.choice((2, 3)))
            with write_in_turn(harness, volumes):
                time.sleep(0.5)
                snapshots = create_group_snapshot(harness, volumes)
            if index == 0:
                restore_snapshots(harness, snapshots)
            delete_group_snapshot(harness, snapshots)
        harness.recover()
    verify_snapshots(harness)


def flatten_clone(harness):
    """A clone is flattened under load and through a crash. The history shows whether it keeps its content."""
    cluster = harness.cluster
    clone_volume(harness)
    (clone,) = harness.uris.keys() - VOLUME_SIZES.keys()
    with harness.record_window("flatten", [DISCONNECTED]):
        with crash_concurrently(harness, clone):
            cluster.retry_command("volume", "flatten", clone)
        harness.recover()
    if parent := cluster.query("volume", "show", clone)["parent_snapshot"]:
        harness.report_violation(f"snapshot: the flattened volume {clone} has parent_snapshot {parent}")
    harness.read_all_volumes()


def expect_closed_uris(harness, volume, uris):
    for uri in uris:
        with contextlib.suppress(TimeoutError), BlockingClient(volume, [uri], harness.unchecked_history, 0.5) as client:
            client.get_connection()
            harness.report_violation(f"trash: the URI {uri} from before the deletion opens a volume")


def restore_deleted_volume(harness):
    """A volume is deleted under load, and its name is reused. After a rebuild it returns with its snapshots."""
    cluster = harness.cluster
    volume = harness.generator.choice(list(harness.uris))
    cluster.retry_command("trash", "purge", "--all")  # The filler of an earlier scenario could force a purge.
    harness.log(f"delete {volume}")
    with harness.record_window("deletion", [DISCONNECTED]), harness.open_client(volume) as client:
        connection = client.get_connection()
        with crash_concurrently(harness, volume):
            run_until_effective(cluster, ("volume", "delete", volume, "--force"),
                                lambda: not has_volume(cluster, volume))
        if connection.is_ready() and not client.execute("write", 0, SECTORS_PER_BLOCK).error:
            harness.report_violation(f"trash: the deleted volume {volume} has acknowledged a write")
        harness.stop_load([volume])
        old_uris = harness.uris.pop(volume)
        harness.recover()
    cluster.run_command("volume", "create", volume, "--size", "8M")
    with BlockingClient(volume, cluster.get_uris(volume), harness.unchecked_history) as client:
        if any(write_id != ZERO_ID for _, write_id in client.scan_volume()):
            harness.report_violation(f"trash: a new volume with the name {volume} has data")
        client.scan_volume("write")
    expect_closed_uris(harness, volume, old_uris)
    delete_volume(cluster, volume)
    harness.generator.choice((fail_disk, destroy_four_machines))(harness)
    harness.start_load()
    with harness.record_window("restoration", [DISCONNECTED]):
        with crash_concurrently(harness, next(iter(harness.uris))):
            run_until_effective(cluster, ("trash", "restore", volume), lambda: has_volume(cluster, volume))
        harness.uris[volume] = cluster.get_uris(volume)
        harness.read_all_volumes()
        harness.recover()
    expect_closed_uris(harness, volume, old_uris)
    verify_snapshots(harness)


VOLUME_SCENARIOS = [take_group_snapshots, flatten_clone, restore_deleted_volume]
