"""Moves the nodes of a local cluster behind veth pairs that the kernel shapes, to cross-check the built-in throttle.

The benchmark itself must run as root in a new network namespace (`unshare --net`), which holds the bridge and all other
processes. They keep their addresses on 127.0.0.1, which the nodes reach over the bridge. Nothing outlives the run.
"""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from bench.local_cluster import CommandError, LocalCluster, wait_until

BRIDGE_ADDRESS = "10.0.255.254"
MTU_BYTES = 9000
BURST_SECONDS = 0.001
QUEUE_BYTES = 32 << 20


def run_script(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def create_bridge() -> None:
    if subprocess.run(["ip", "-oneline", "address"], check=True, capture_output=True).stdout:
        raise CommandError("--tc needs an empty network namespace: run the benchmark under `unshare --net`")
    run_script(f"""ip link set lo up
                   ip link add name bridge0 mtu {MTU_BYTES} type bridge
                   ip address add {BRIDGE_ADDRESS}/16 dev bridge0
                   ip link set bridge0 up
                   sysctl -w net.ipv4.conf.all.route_localnet=1""")


class ShapedLinks:
    def __init__(self) -> None:
        self.namespace_pids: list[int] = []
        self.node_pids: dict[str, int] = {}

    def set_bandwidth(self, bytes_per_second: int) -> None:
        """Limits both directions of each node's link. 0 is unlimited."""
        burst_bytes = max(round(bytes_per_second * BURST_SECONDS), 2 * MTU_BYTES)
        qdisc = f"tbf rate {bytes_per_second}bps burst {burst_bytes} limit {QUEUE_BYTES}" if bytes_per_second else \
            "pfifo"
        for index, pid in enumerate(self.namespace_pids):
            run_script(f"tc qdisc replace dev port{index} root {qdisc}")
            run_script(f"tc qdisc replace dev uplink root {qdisc}", "nsenter", "--net", "--target", str(pid))


def create_namespace(stack: contextlib.ExitStack, index: int, address: str) -> int:
    """Returns the PID of a process that holds the namespace until its input is closed."""
    holder = stack.enter_context(subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE))
    wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "cat\n", "the namespace exists")
    run_script(f"""ip link add name port{index} mtu {MTU_BYTES} master bridge0 type veth \
                       peer name uplink mtu {MTU_BYTES} netns {holder.pid}
                   ip link set port{index} up""")
    run_script(f"""ip link set lo up
                   ip address del 127.0.0.1/8 dev lo
                   sysctl -w net.ipv4.conf.all.route_localnet=1
                   ip address add {address}/16 dev uplink
                   ip link set uplink up
                   ip route add default via {BRIDGE_ADDRESS}""", "nsenter", "--net", "--target", str(holder.pid))
    return holder.pid


@contextlib.contextmanager
def move_nodes_behind_links(cluster: LocalCluster) -> Iterator[ShapedLinks]:
    links = ShapedLinks()
    commands = {name: Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
                for name, pid in cluster.get_pids("node").items()}
    cluster.kill_processes(commands)

    def count_opened_disks() -> int:
        return sum(cluster.get_log_path(name).read_text().count(" disk_opened ") for name in commands)

    expected_count = count_opened_disks() + len(cluster.get_disks())
    with contextlib.ExitStack() as stack:
        for index, (name, command) in enumerate(commands.items()):
            address = f"10.0.{index // 250}.{index % 250 + 1}"
            links.namespace_pids.append(create_namespace(stack, index, address))
            command[command.index("--listen") + 1] = f"{address}:7702"
            log_file = stack.enter_context(cluster.get_log_path(name).open("a"))
            node = stack.enter_context(subprocess.Popen(
                ["nsenter", "--net", "--target", str(links.namespace_pids[-1]), *command], stderr=log_file))
            stack.callback(node.kill)
            links.node_pids[name] = node.pid
        # A node with a new address observes its disks before it opens them.
        wait_until(lambda: count_opened_disks() >= expected_count, "the nodes have opened their disks")
        wait_until(lambda: all(disk["address"].startswith("10.") and disk["state"] == "up"
                               for disk in cluster.get_disks().values()), "the nodes have their new addresses")
        yield links
