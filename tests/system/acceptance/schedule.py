"""The order of faults on a cluster that starts with 12 machines. Each phase begins and ends at full redundancy."""

import contextlib
import time

# Longer than the gateway's write timeout.
REFUSAL_SECONDS = 25


def stop_four_machines(injector, refusal_seconds, has_takeover):
    """With 12 machines. Writes are acknowledged by exactly 10, of which 2 then stop, and must stay readable."""
    nodes = injector.choose_processes("node", 4)
    with injector.kill_processes(nodes[:2]):
        time.sleep(6)
        with injector.pause_processes(nodes[2:3]):
            time.sleep(3)
            with injector.kill_processes(nodes[3:]):
                time.sleep(refusal_seconds)
                if has_takeover:
                    with injector.kill_processes([injector.get_owner("contended")]):
                        time.sleep(12)
    injector.wait_for_redundancy()


def add_machines(injector, count):
    for _ in range(count):
        injector.change_membership("local", "add-machine", injector.cluster.directory)


def measure_disk_faults(injector, fault, disk_count, seconds):
    """Nothing else happens meanwhile, so that the checker can attribute the moved bytes."""
    injector.wait_for_rebalance()
    injector.wait_for_samples()
    with contextlib.ExitStack() as stack:
        for machine in injector.choose_processes("node", disk_count):
            stack.enter_context(injector.impair_disk(injector.choose_disk(machine), fault))
            time.sleep(seconds)
    injector.wait_for_redundancy()
    injector.wait_for_samples()
    injector.replace_unused_disks()


def hold_faults(injector, seconds, *faults):
    with contextlib.ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault)
            time.sleep(injector.random.uniform(0, 1.5))
        time.sleep(seconds)
    injector.wait_for_redundancy()


def inject_random_faults(injector):
    """Up to 2 machines, a gateway, a controller and an etcd member at once, often during a drain or a rebalance."""
    choose, faults = injector.random.choice, []
    kinds = ["kill", "pause", "partition"]
    nodes = injector.choose_processes("node", 3)
    if injector.random.random() < 0.25:
        injector.change_membership("disk", "drain", injector.choose_disk(nodes[2])["id"])
    candidates = [(node, kinds * 2 + ["erase", "disk_fail", "disk_pause", "disk_slow", "disk_corrupt"])
                  for node in nodes[:choose((1, 2, 2))]]
    candidates += [(injector.choose_processes(role, 1)[0], role_kinds)
                   for role, role_kinds in (("gateway", kinds), ("controller", kinds), ("etcd", kinds[:2]))
                   if injector.random.random() < 0.55]
    has_partition = False
    for name, allowed_kinds in injector.random.sample(candidates, len(candidates)):
        kind = choose([kind for kind in allowed_kinds if kind != "partition" or not has_partition])
        has_partition |= kind == "partition"
        if kind.startswith("disk_"):
            faults.append(injector.impair_disk(injector.choose_disk(name), kind.removeprefix("disk_")))
        elif kind in ("kill", "erase"):
            faults.append(injector.kill_processes([name], kind))
        else:
            faults.append((injector.pause_processes if kind == "pause" else injector.isolate_processes)([name]))
    hold_faults(injector, injector.random.uniform(0.5, 8), *faults)
    injector.replace_unused_disks()


def run_short_schedule(injector, write_timeout_seconds):
    stop_four_machines(injector, write_timeout_seconds + 1, has_takeover=False)
    add_machines(injector, 2)
    hold_faults(injector, 1, *(injector.kill_processes(injector.choose_processes(role, 1))
                               for role in ("gateway", "controller", "etcd")))
    injector.wait_for_rebalance()


def run_full_schedule(injector, random_seconds):
    choose = injector.choose_processes
    stop_four_machines(injector, REFUSAL_SECONDS, has_takeover=True)
    add_machines(injector, 1)
    measure_disk_faults(injector, "fail", 1, 0)
    add_machines(injector, 3)
    hold_faults(injector, 8, injector.kill_processes([injector.get_owner("contended")]))
    hold_faults(injector, 12, injector.pause_processes([injector.get_owner("contended")]))
    measure_disk_faults(injector, "pause", 1, 20)
    measure_disk_faults(injector, "fail", 1, 0)
    measure_disk_faults(injector, "fail", 2, 0.7)
    injector.change_membership("disk", "drain", injector.choose_disk(choose("node", 1)[0])["id"], "--wait")
    hold_faults(injector, 20, injector.kill_processes(choose("controller", 3) + choose("etcd", 2)))
    hold_faults(injector, REFUSAL_SECONDS, injector.kill_processes(choose("node", 7)))
    hold_faults(injector, 1, injector.kill_processes(list(injector.cluster.get_pids())))
    deadline = time.monotonic() + random_seconds
    while time.monotonic() < deadline:
        inject_random_faults(injector)
