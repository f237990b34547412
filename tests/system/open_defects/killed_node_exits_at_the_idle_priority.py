"""A node that is killed while a bulk thread has SCHED_IDLE needs seconds to minutes to exit, so it cannot restart.

Promise: a node that has crashed restarts within seconds, and other processes cannot starve a node's bulk threads for
more than 20 ms (docs/architecture.md).

Trigger: SIGKILL, as from the OOM killer, during large reads, beside 2 busy processes per core in the node's scheduling
group. In the control the node lacks CAP_SYS_NICE, so that it never uses SCHED_IDLE. Requires root and 2 cores.

Cause: the signal also ends the thread of BulkPriorityMonitor (src/runtime/linux/bulk_priority_monitor.cc), so nothing
restores the priority. The idle thread, which is bound to one core, exits last. It therefore frees the whole address
space with a weight of 3 against 1024, and only then closes the sockets and releases the locks of the disks.
"""
import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, log_message, wait_until

NODE_NAME = "node3"
ATTEMPT_COUNT = 8
MAX_EXIT_SECONDS = 3
BUSY_PROCESSES_PER_CORE = int(os.environ.get("BUSY_PROCESSES_PER_CORE", 2))


def has_idle_thread(pid):
    try:
        return any(os.sched_getscheduler(int(name)) == os.SCHED_IDLE for name in os.listdir(f"/proc/{pid}/task"))
    except ProcessLookupError:
        return False


def is_listening(address):
    host, port = address.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


def start_node(cluster, command):
    """Starts the node in this script's session, which is its scheduling group under autogroup."""
    prefix = ["setpriv", "--bounding-set", "-sys_nice"] if IS_CONTROL else []
    with open(cluster.directory / "logs" / f"{NODE_NAME}.log", "a") as log_file:
        cluster.own_processes[NODE_NAME] = subprocess.Popen(prefix + command, stdout=log_file, stderr=log_file)
    time.sleep(2)
    cluster.wait_until_healthy()
    return cluster.own_processes[NODE_NAME]


def read_until_stopped(handle, stop_event):
    while not stop_event.is_set():
        for offset in range(0, handle.get_size(), 16 * MIB):
            handle.pread(16 * MIB, offset)


exit_seconds = []
with Cluster(machine_count=13, disk_count=2) as cluster:
    command = Path(f"/proc/{cluster.get_pids()[NODE_NAME]}/cmdline").read_text().split("\0")[:-1]
    option_index = command.index("--emulation-file")  # Without it, the node has its production threads and memory.
    del command[option_index:option_index + 2]
    cluster.kill_processes([NODE_NAME], signal.SIGTERM)
    node = start_node(cluster, command)
    handle = cluster.create_volume("vm", 384 * MIB)
    fill_volume(handle)
    for core in os.sched_getaffinity(0):
        for index in range(BUSY_PROCESSES_PER_CORE):
            busy_command = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
            cluster.own_processes[f"busy{core}-{index}"] = subprocess.Popen(busy_command)
    stop_event = threading.Event()
    reader = threading.Thread(target=read_until_stopped, args=(handle, stop_event), daemon=True)
    reader.start()
    for attempt in range(ATTEMPT_COUNT):
        was_idle = wait_until(lambda: has_idle_thread(node.pid), 3 if IS_CONTROL else 15, 0.002)
        node.kill()
        start_time = time.monotonic()
        time.sleep(0.5)
        was_listening = is_listening(command[command.index("--listen") + 1])
        node.wait()
        exit_seconds.append(time.monotonic() - start_time)
        log_message(f"SCHED_IDLE: {was_idle}, port open after 0.5 s: {was_listening}, exit: {exit_seconds[-1]:.1f} s")
        if exit_seconds[-1] > MAX_EXIT_SECONDS:
            break
        node = start_node(cluster, command)
    stop_event.set()
    reader.join()
exit_with_verdict(max(exit_seconds) > MAX_EXIT_SECONDS, f"the killed node exited after {max(exit_seconds):.1f} s")
