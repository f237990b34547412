"""Overlapping random faults in every role of a local cluster that has two disks per machine."""

import contextlib
import time

from bench.fault_injection import inject_disk_fault, kill_and_restart, partition_network, pause_processes

FAULTS = [*((action, role) for action in ("kill", "pause") for role in ("node", "gateway", "controller", "etcd")),
          *((action, "disk") for action in ("fail", "pause", "slow", "erase")),
          *(("partition", role) for role in ("node", "gateway", "controller")), ("kill", "all")]
RESTARTING_ACTIONS = ("kill", "fail", "erase")


@contextlib.contextmanager
def break_disk(cluster, machine, path, action):
    """A disk that gave an I/O error stays failed until its node restarts."""
    if action == "erase":
        with kill_and_restart(cluster, [machine]):
            path.unlink()
        yield
        return
    with inject_disk_fault(cluster, str(path), action):
        yield
    if action == "fail":
        cluster.restart_processes([machine])


def create_fault(cluster, generator, action, role, free_names, surviving_names):
    """Draws the victims from `free_names` and removes them from it. Returns the fault as a context manager."""
    victims = [name for name in free_names if action not in RESTARTING_ACTIONS or name not in surviving_names]
    if role != "all":
        candidates = [name for name in victims if name.startswith("node" if role == "disk" else role)]
        max_count = {"node": 3, "controller": 3, "etcd": 2}.get(role, 1)
        victims = generator.sample(candidates, min(len(candidates), generator.randint(1, max_count)))
    for name in victims:
        free_names.remove(name)
    print(f"{time.monotonic():.3f} {action} {role} {victims}")
    if not victims:
        return contextlib.nullcontext()
    if role == "disk":
        return break_disk(cluster, victims[0], cluster.directory / victims[0] / f"disk{generator.randrange(2)}", action)
    if action == "partition":
        others = [name for name in free_names if not name.startswith("etcd")]
        sides = [victims, generator.sample(others, generator.randint(1, len(others)))]
        generator.shuffle(sides)
        return partition_network(cluster, *sides, is_one_way=generator.random() < 0.5)
    return (kill_and_restart if action == "kill" else pause_processes)(cluster, victims)


def inject_fault_cycle(cluster, run, generator, surviving_names=()):
    """Injects each of FAULTS once, up to three at a time, and waits for full redundancy.

    The processes in `surviving_names` are never restarted.
    """
    names = list(cluster.get_pids())
    remaining_faults = generator.sample(FAULTS, len(FAULTS))
    while remaining_faults:
        free_names = list(names)
        with contextlib.ExitStack() as active_faults:
            for action, role in [remaining_faults.pop() for _ in range(min(3, len(remaining_faults)))]:
                active_faults.enter_context(create_fault(cluster, generator, action, role, free_names, surviving_names))
                time.sleep(generator.uniform(0, 4))
        if generator.random() < 0.7:
            run.wait_for_increase("write_count")
    cluster.wait_for_health("ok")
