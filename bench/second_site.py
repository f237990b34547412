"""Times `snapshot send | snapshot receive` between two clusters, for a whole volume and for scattered changes."""

import subprocess
import time

from bench.benchmark_cluster import create_client_parser, create_load, run_client_cluster, save_results
from bench.local_cluster import MIB, CommandError, JsonObject, LocalCluster

VOLUME_NAME = "volume0"


def copy_snapshot(source: LocalCluster, target: LocalCluster, snapshot_name: str, written_bytes: int,
                  *send_options: str) -> JsonObject:
    """written_bytes is what the client has written since the previous snapshot."""
    source.run_command("snapshot", "create", VOLUME_NAME, snapshot_name)
    start_time = time.monotonic()
    with subprocess.Popen([source.binary, "--config", source.config_path, "snapshot", "send", VOLUME_NAME,
                           snapshot_name, *send_options], stdout=subprocess.PIPE) as sender:
        receiver = subprocess.run([target.binary, "--config", target.config_path, "snapshot", "receive", VOLUME_NAME],
                                  stdin=sender.stdout, stdout=subprocess.DEVNULL)
    seconds = time.monotonic() - start_time
    if sender.returncode != 0 or receiver.returncode != 0:
        raise CommandError(f"send exited with {sender.returncode}, and receive with {receiver.returncode}")
    print(f"{snapshot_name}: {written_bytes / MIB:.0f} MiB in {seconds:.2f} s, "
          f"{written_bytes / seconds / 1e6:.0f} MB/s", flush=True)
    return {"name": snapshot_name, "written_bytes": written_bytes, "seconds": seconds}


def main() -> None:
    parser = create_client_parser(__doc__, gateway_count=1)
    parser.add_argument("--volume-mib", type=int, default=4096)
    parser.add_argument("--changed-percent", type=float, default=2, help="of the volume, by random 4 KiB writes")
    options = parser.parse_args()
    with run_client_cluster(options, is_sparse=True) as source, run_client_cluster(options, is_sparse=True) as target:
        load = create_load(source, options, [source.create_volume(VOLUME_NAME, options.volume_mib * MIB)])
        load.fill_volumes()
        rows = [copy_snapshot(source, target, "full", options.volume_mib * MIB)]
        report = load.run("--sizes", "4K", "--write-percent", 100, "--pattern", "uniform", "--depth", 32,
                          "--passes", options.changed_percent / 100)
        rows.append(copy_snapshot(source, target, "incremental", report["total"]["writes"]["bytes"], "--from", "full"))
        load.uris = [target.get_uri(VOLUME_NAME)]
        load.verify_volumes()
    save_results(options, rows)


if __name__ == "__main__":
    main()
