"""Fault scenarios. Each starts and ends at health `ok`, and stays within the documented fault limits."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from tests.system.independent.client import BlockingClient
from tests.system.independent.cluster import DISK_GRACE_SECONDS, MACHINE_GRACE_SECONDS, CheckFailure, wait_until
from tests.system.independent.fair_share import MAX_SHARE_RATIO, Rebuild, list_lost_fragments
from tests.system.independent.history_file import DISCONNECTED, MIB, SECTOR_SIZE

ALL_ERRORS = ("ENOSPC", "EIO", DISCONNECTED)


def interrupt_processes(harness, names, actions=("kill", "pause")):
    action = harness.generator.choice(actions)
    harness.log(f"{action} {names}")
    if action == "pause":
        harness.cluster.pause_processes(names)
    else:
        harness.cluster.kill_processes(names, signal.SIGKILL if action == "kill" else signal.SIGTERM)


def erase_machines(harness, nodes):
    harness.log(f"erase {nodes}")
    harness.cluster.kill_processes(nodes)
    for node in nodes:
        for path in harness.cluster.get_disk_files(node):
            size = path.stat().st_size
            os.truncate(path, 0)
            os.truncate(path, size)


def replace_disk(harness, disk):
    harness.cluster.retry_command("disk", "remove", disk["id"])
    harness.cluster.run_local_command("add-disk", disk["machine"])


def interrupt_two_machines(harness):
    """With 2 machines down, within or beyond the grace period, no request fails."""
    interrupt_processes(harness, harness.choose_processes("node", 2))
    harness.sleep_between(1, MACHINE_GRACE_SECONDS + 5)
    harness.probe_volumes()
    harness.read_all_volumes()
    harness.recover()


def partition_machine(harness):
    """A machine that is cut off from its peers or from the controllers causes no error and no failed disk."""
    cluster = harness.cluster
    nodes = harness.choose_processes("node", 1)
    peers = [name for name in cluster.get_names("node") + cluster.get_names("gateway") if name not in nodes]
    sides = harness.generator.sample([nodes, harness.generator.choice([peers, cluster.get_names("controller")])], 2)
    is_one_way = harness.generator.random() < 0.5
    harness.log(f"partition {sides} is_one_way={is_one_way}")
    cluster.set_partition(*sides, is_one_way)
    time.sleep(MACHINE_GRACE_SECONDS + 3)
    harness.probe_volumes()
    harness.expect_no_failed_disks("a partition")
    harness.recover()


def fail_disk(harness):
    """A failed disk is rebuilt completely and evenly."""
    cluster = harness.cluster
    harness.wait_for_idle_repair()
    disks_before = cluster.list_disks()
    disk = harness.generator.choice(disks_before)
    harness.log(f"fail {disk['path']} id={disk['id']} used_bytes={disk['used_bytes']}")
    start = time.monotonic()
    cluster.set_disk_fault(disk["path"], "fail")
    wait_until(lambda: cluster.list_disks("failed"), lambda: f"disk {disk['id']} is not marked failed")
    lost_fragments = list_lost_fragments(disks_before, disk)
    harness.wait_for_full_redundancy()
    rebuild_seconds = time.monotonic() - start
    harness.verify_disks()
    disks_after = cluster.list_disks()
    (Path(harness.history_directory) / f"{harness.generate_name('rebuild')}.json").write_text(
        json.dumps({"before": disks_before, "after": disks_after, "lost_fragments": lost_fragments}))
    rebuild = Rebuild(disks_before, disks_after, lost_fragments)
    harness.log(f"rebuilt in {rebuild_seconds:.1f} s; busiest disk / fair share = {rebuild.get_max_ratio():.2f}; "
                f"eligible_disk_count={len(rebuild.eligible_disks)} "
                f"is_bound_impossible={rebuild.is_impossible(MAX_SHARE_RATIO)}")
    for violation in rebuild.check_fair_share():
        harness.report_violation(violation)
    harness.start_load()
    replace_disk(harness, disk)
    harness.recover()


def hang_disks(harness):
    """Two disks are slow or hang, within or beyond the grace period."""
    for disk in harness.generator.sample(harness.cluster.list_disks("up"), 2):
        fault = harness.generator.choice(("pause", "slow"))
        harness.log(f"{fault} {disk['path']}")
        harness.cluster.set_disk_fault(disk["path"], fault)
    harness.sleep_between(2, DISK_GRACE_SECONDS + 6)
    harness.probe_volumes()
    harness.recover()


def corrupt_disk(harness):
    """Overwritten blocks of a disk file are never returned, and `strew verify` reports them."""
    cluster = harness.cluster
    disk = harness.generator.choice(cluster.list_disks("up"))
    harness.log(f"corrupt {disk['path']}")
    with open(disk["path"], "r+b", buffering=0) as file:
        for offset in range(0, Path(disk["path"]).stat().st_size, 32 << 10):
            file.seek(offset + harness.generator.randrange(32 << 10))
            file.write(harness.generator.randbytes(1))
    if cluster.try_command("verify").returncode == 0 and not cluster.list_disks("failed"):
        harness.report_violation(f"verify: succeeded although {disk['path']} is corrupt")
    harness.read_all_volumes()
    # Unread corruption would count as a lost fragment in later scenarios.
    cluster.set_disk_fault(disk["path"], "fail")
    wait_until(lambda: cluster.list_disks("failed"), lambda: f"disk {disk['id']} is not marked failed")
    replace_disk(harness, disk)
    os.truncate(disk["path"], 0)
    harness.recover()


def roll_back_machines(harness):
    """Two machines return with disk contents that are over 10 s old, and a gateway dies at the same time."""
    cluster = harness.cluster
    nodes = harness.choose_processes("node", 2)
    harness.log(f"copy the disks of {nodes}")
    cluster.kill_processes(nodes)
    copies = {path: path.with_name(f"copy-{path.name}") for node in nodes for path in cluster.get_disk_files(node)}
    for path, copy in copies.items():
        subprocess.run(["cp", "--sparse=always", path, copy], check=True)
    harness.recover()
    time.sleep(6)
    with harness.record_window("rollback", [DISCONNECTED]):
        harness.log(f"roll back {nodes}")
        cluster.kill_processes(nodes + harness.choose_processes("gateway", 1))
        for path, copy in copies.items():
            copy.replace(path)
        harness.recover(may_report_possible_loss=True)
    harness.verify_disks()


def destroy_four_machines(harness):
    """At health `ok`, 4 machines lose their disks and all gateways lose their memory. All data stays readable."""
    cluster = harness.cluster
    harness.verify_disks()
    with harness.record_window("four machines destroyed", ["ENOSPC", DISCONNECTED]):
        cluster.kill_processes(cluster.get_names("gateway"))
        erase_machines(harness, harness.choose_processes("node", 4))
        cluster.start_processes(cluster.get_names("gateway"))
        harness.read_all_volumes()
        harness.start_load()
        harness.recover()
    harness.remove_failed_disks()
    harness.verify_disks()


def interrupt_four_machines(harness):
    """Under load, 4 machines stop. Reads continue, and writes succeed or are refused."""
    with harness.record_window("four machines down", ["ENOSPC"]):
        interrupt_processes(harness, harness.choose_processes("node", 4))
        harness.read_all_volumes()
        if len(harness.cluster.get_names("node")) >= 14:
            harness.probe_volumes()
        harness.sleep_between(1, 6)
        harness.recover()


def destroy_machines_after_degraded_writes(harness):
    """Writes that 2 machines missed survive the loss of 2 other machines and of all gateways."""
    cluster = harness.cluster
    nodes = harness.choose_processes("node", 4)
    with harness.record_window("losses after degraded writes", ["ENOSPC", DISCONNECTED]):
        harness.log(f"kill {nodes[:2]}")
        cluster.kill_processes(nodes[:2])
        harness.sleep_between(0.3, 4)
        cluster.kill_processes(nodes[2:] + cluster.get_names("gateway"))
        erase_machines(harness, nodes[2:])
        harness.recover(may_report_possible_loss=True)
    harness.remove_failed_disks()
    harness.verify_disks()


def lose_write_quorum(harness):
    """With 9 machines, every write is refused with ENOSPC, and the connection stays usable."""
    cluster = harness.cluster
    nodes = harness.choose_processes("node", len(cluster.get_names("node")) - 9)
    are_reads_promised = len(nodes) <= 4
    with harness.record_window("nine machines", ["ENOSPC"] if are_reads_promised else ALL_ERRORS):
        harness.log(f"kill {nodes}")
        cluster.kill_processes(nodes)
        with harness.record_window("below write quorum", is_below_write_quorum=True):
            with harness.open_client("small") as client:
                error = client.execute("write", 0, 8).error
                if are_reads_promised and (error != "ENOSPC" or client.execute("read", 0, 8).error):
                    harness.report_violation(f"P5: expected ENOSPC and a usable connection, got {error}")
            if are_reads_promised:
                harness.read_all_volumes()
            if (health := cluster.query("status")["health"]) not in ("read_only", "unavailable"):
                harness.report_violation(f"status: health is {health} with 9 machines")
            if cluster.try_command("verify").returncode == 0:
                harness.report_violation("verify: succeeded with 9 machines")
        harness.recover()


def interrupt_gateways(harness):
    """The owner of a volume exits or pauses, for less or more than a takeover. Another gateway serves current data."""
    cluster = harness.cluster
    with harness.record_window("gateway faults", [DISCONNECTED]):
        for _ in range(3):
            owner = harness.find_owner(harness.generator.choice(list(harness.uris)))
            interrupt_processes(harness, [owner], ("kill", "pause", "terminate"))
            harness.sleep_between(0, 12)
            cluster.end_faults()
            harness.sleep_between(0, 3)
        harness.recover()


def isolate_gateway(harness):
    """A gateway keeps its clients but is cut off from other roles. It never answers with stale data."""
    cluster = harness.cluster
    gateway = [harness.find_owner(harness.generator.choice(list(harness.uris)))]
    roles = harness.generator.sample(("node", "controller", "gateway"), harness.generator.choice((1, 2, 3, 3)))
    sides = harness.generator.sample(
        [gateway, [name for role in roles for name in cluster.get_names(role) if name not in gateway]], 2)
    is_one_way = harness.generator.random() < 0.3
    with harness.record_window("gateway isolated", ALL_ERRORS):
        harness.log(f"partition {sides} is_one_way={is_one_way}")
        cluster.set_partition(*sides, is_one_way)
        time.sleep(harness.generator.choice((harness.generator.uniform(2, 9), 14, 14)))
        if harness.generator.random() < 0.5:
            interrupt_processes(harness, gateway, ["kill"])
            harness.sleep_between(0, 3)
        harness.recover()


def stop_control_plane(harness):
    """Attached volumes keep serving without controllers and the etcd majority, and the outage fails no disk."""
    cluster = harness.cluster
    harness.probe_volumes()
    interrupt_processes(harness, cluster.get_names("controller") + harness.choose_processes("etcd", 2))
    time.sleep(MACHINE_GRACE_SECONDS + 3)
    harness.probe_volumes()
    harness.read_all_volumes()
    harness.recover()
    harness.expect_no_failed_disks("an outage of the control plane")


def kill_all_processes(harness):
    with harness.record_window("all processes killed", ALL_ERRORS):
        harness.cluster.kill_processes([process["name"] for process in harness.cluster.list_processes()])
        harness.recover()
    harness.read_all_volumes()


def drain_disk(harness):
    """A drain survives a controller's crash, and the drained disk can be destroyed."""
    cluster = harness.cluster
    disk = harness.generator.choice(cluster.list_disks("up"))
    harness.log(f"drain {disk['path']}")
    cluster.run_local_command("add-disk", disk["machine"])
    cluster.retry_command("disk", "drain", disk["id"])
    harness.sleep_between(0, 0.5)
    interrupt_processes(harness, [cluster.query("status")["leader"]], ["kill"])
    wait_until(lambda: cluster.list_disks("drained"), lambda: f"disk {disk['id']} is not drained")
    os.truncate(disk["path"], 0)
    cluster.retry_command("disk", "remove", disk["id"])
    harness.recover()
    harness.verify_disks()


def add_machine(harness):
    """A machine joins, and another one restarts while data moves to it."""
    nodes = harness.choose_processes("node", 1)
    harness.cluster.run_local_command("add-machine")
    harness.sleep_between(2, 4)
    interrupt_processes(harness, nodes, ["kill"])
    harness.recover()
    harness.wait_for_idle_repair()
    harness.verify_disks()


def fill_cluster(harness):
    """A full cluster refuses writes with ENOSPC, serves reads and trims, and takes writes again after a delete."""
    cluster = harness.cluster
    filler = harness.generate_name("filler")
    cluster.run_command("volume", "create", filler, "--size", "64G")
    step = 4 * MIB // SECTOR_SIZE
    with harness.record_window("full cluster", ["ENOSPC"]):
        with BlockingClient(filler, cluster.get_uris(filler), harness.unchecked_history, 600) as client:
            first_sector = 0
            while not (error := client.execute("write", first_sector, step).error):
                first_sector += step
            harness.log(f"{error} after {first_sector * SECTOR_SIZE >> 20} MiB")
            if error != "ENOSPC":
                harness.report_violation(f"P5: expected ENOSPC on a full cluster, got {error}")
            harness.read_all_volumes()
            if error := client.execute("trim", 0, step).error:
                harness.report_violation(f"P5: a trim failed with {error} on a full cluster")
        cluster.retry_command("volume", "delete", filler)
        harness.recover()


def grow_volume(harness):
    """Every gateway, also one that was paused, serves the new size, the last block, and zeros in between."""
    cluster = harness.cluster
    size = cluster.query("volume", "show", "medium")["size_bytes"] + MIB + SECTOR_SIZE
    with harness.record_window("resize", [DISCONNECTED]):
        cluster.pause_processes(harness.choose_processes("gateway", 1))
        cluster.retry_command("volume", "resize", "medium", "--size", size)
        harness.sleep_between(0, 2)
        cluster.resume_processes()
        for uri in harness.uris["medium"]:
            with BlockingClient("medium", [uri], harness.history) as client:
                if (sector_count := client.get_connection().get_sector_count()) * SECTOR_SIZE != size:
                    raise CheckFailure(f"resize: {uri} has {sector_count * SECTOR_SIZE} bytes, expected {size}")
                client.execute_until_success("read", sector_count - 4096, 4096)
                client.execute_until_success("write", sector_count - 1, 1)
        harness.recover()


def mix_faults(harness):
    """Faults of all roles begin and end in quick succession. None destroys data, so only safety is required."""
    cluster, generator = harness.cluster, harness.generator
    nodes_with_io_errors = set()
    with harness.record_window("mixed faults", ALL_ERRORS):
        for _ in range(16):
            role = generator.choice(("node", "node", "gateway", "gateway", "controller", "etcd", "disk", "network"))
            if role == "disk":
                (node,) = harness.choose_processes("node", 1)
                path = str(generator.choice(cluster.get_disk_files(node)))
                fault = generator.choice(("pause", "slow", "fail"))
                if fault == "fail":
                    nodes_with_io_errors.add(node)
                harness.log(f"{fault} {path}")
                # The file of a removed disk may be unknown to its node.
                if cluster.try_command("local", "fault", cluster.directory, path, fault).returncode == 0:
                    cluster.faulty_disk_paths.add(path)
            elif role == "network":
                names = [process["name"] for process in cluster.list_processes() if process["role"] != "etcd"]
                generator.shuffle(names)
                count, is_one_way = generator.randint(1, 5), generator.random() < 0.5
                harness.log(f"partition {names[:count]} from {names[count:16]} is_one_way={is_one_way}")
                cluster.set_partition(names[:count], names[count:16], is_one_way)
            else:
                interrupt_processes(harness, harness.choose_processes(role, 1))
            harness.sleep_between(0, 2.5)
            if generator.random() < 0.3:
                harness.log("end all faults")
                cluster.end_faults()
                harness.sleep_between(0, 2)
        # After an I/O error, a disk stays failed until its node restarts.
        cluster.kill_processes(nodes_with_io_errors)
        harness.recover()
    harness.verify_disks()


FAULT_SCENARIOS = [
    interrupt_two_machines, partition_machine, fail_disk, hang_disks, corrupt_disk, roll_back_machines,
    destroy_four_machines, interrupt_four_machines, destroy_machines_after_degraded_writes, lose_write_quorum,
    interrupt_gateways, isolate_gateway, stop_control_plane, kill_all_processes, drain_disk, add_machine, fill_cluster,
    grow_volume, mix_faults,
]
