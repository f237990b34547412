"""A gateway whose `vhost-exports` file has passed 1 MiB does not start after a reboot.

Trigger: `strew volume socket --user` for 12,600 volumes with names of 64 characters. The gateway then stops, and
its vhost directory is emptied, as by a reboot. The script takes about 5 minutes.

Effect: the gateway exits at each start, so it serves no volume over any interface until an operator edits the file.
Before that, each scan of the directory stalls its requests; the script prints the longest write.

Cause: store_vhost_registrations (src/cli/vhost_registrations.cc) writes a file of any size, and
restore_vhost_registrations reads it with read_text_file, whose limit is 1 MiB (src/cli/files.cc). run_gateway
treats that error as fatal. SocketDirectory::read_registrations reads every file on the event loop, at least every
10 s.

--control creates 200 sockets.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, wait_until
from stress_helper import ApiClient, PipelinedNbdClient, log, make_block

SOCKET_COUNT = 200 if IS_CONTROL else 12_600

with Cluster(disk_size="256M", gateway_count=1) as cluster:
    api = ApiClient(cluster)
    api.request("POST", "/v1/volumes", {"name": "guest", "size_bytes": MIB})

    def create_socket(index):
        name = f"volume-{index:057}"
        api.request("POST", "/v1/volumes", {"name": name, "size_bytes": MIB})
        if index % 2000 == 0:
            log(f"{index} sockets")
        return cluster.run_command("volume", "socket", name, "--user", "64055")

    with ThreadPoolExecutor(96) as pool:
        socket_paths = [Path(path) for path in pool.map(create_socket, range(SOCKET_COUNT))]
    time.sleep(3)
    guest, latencies = PipelinedNbdClient(cluster.get_uri("guest")), []
    deadline = time.monotonic() + 12
    while (start_time := time.monotonic()) < deadline:
        assert guest.write(0, make_block(1)) == 0
        latencies.append(time.monotonic() - start_time)
    size_bytes = (cluster.directory / "gateway0" / "vhost-exports").stat().st_size
    log(f"vhost-exports has {size_bytes} bytes; the longest write took {max(latencies[1:]):.2f} s")
    cluster.kill_processes(["gateway0"])
    for path in socket_paths[0].parent.iterdir():
        path.unlink()
    start = cluster.try_command("local", "start", cluster.directory, "gateway0")
    log(f"local start: exit status {start.returncode} {start.stderr.strip()[-200:]}")
    has_sockets = start.returncode == 0 and wait_until(lambda: all(path.exists() for path in socket_paths), 20)

exit_with_verdict(
    not has_sockets,
    (
        f"with {SOCKET_COUNT} sockets, the gateway "
        f"{'restored them' if has_sockets else 'did not start or did not restore them'} after a reboot"
    ),
)
