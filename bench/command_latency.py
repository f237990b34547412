"""Times the operator's commands on a cluster with many volumes and tenants."""

import argparse
import contextlib
import http.client
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from bench.benchmark_cluster import create_client_parser, create_load, run_client_cluster
from bench.local_cluster import GIB, MIB, LocalCluster

CREATOR_COUNT = 32
# Each round runs them in this order, with N as its number. The volumes busy0 and busy1 are written meanwhile.
COMMANDS = """\
volume show volume0
volume create newN --size 1G --tenant large
volume resize newN --size +1G
volume assign newN --tenant tenant1
volume clone busy0 cloneN
volume delete newN
trash restore newN
snapshot create busy0 singleN
snapshot create busy0,busy1 groupN
snapshot delete busy0,busy1 groupN
snapshot create volume0,volume1 groupN
snapshot rollback volume0,volume1 groupN
tenant create newN --size 1T
tenant limit large --volumes 900000
tenant show large
tenant list
token create newN --role volumes --tenant newN
token revoke newN
tenant delete newN
audit list --volume busy0
volume list --search me3999
volume list --tenant tenant1
top
df
key status
status""".splitlines()


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=2, has_output=False)
    parser.add_argument("--volumes", type=int, default=40_000, help="half of them belong to one tenant")
    parser.add_argument("--tenants", type=int, default=200, help="that share the other half")
    parser.add_argument("--rounds", type=int, default=9)
    return parser.parse_args()


def create_tenant_volumes(cluster: LocalCluster, indexes: range, tenant_count: int) -> None:
    """Uses one connection."""
    with contextlib.closing(cluster.api.create_connection()) as connection:
        for index in indexes:
            tenant = "large" if index % 2 == 0 else f"tenant{index // 2 % tenant_count}"
            body = json.dumps({"name": f"volume{index}", "size_bytes": GIB, "tenant": tenant}).encode()
            connection.request("POST", "/v1/volumes", body, {"Authorization": f"Bearer {cluster.api_token}"})
            response = connection.getresponse()
            text = response.read().decode()
            if response.status != http.HTTPStatus.OK:
                raise RuntimeError(f"the creation of volume{index} failed: {text}")


def create_catalog(cluster: LocalCluster, options: argparse.Namespace) -> None:
    for name in ("large", *(f"tenant{index}" for index in range(options.tenants))):
        cluster.api.post("/v1/tenants", {"name": name})
    start_time = time.monotonic()
    with ThreadPoolExecutor(CREATOR_COUNT) as executor:
        list(executor.map(lambda first: create_tenant_volumes(cluster, range(first, options.volumes, CREATOR_COUNT),
                                                              options.tenants), range(CREATOR_COUNT)))
    print(f"Created {options.volumes} volumes at {options.volumes / (time.monotonic() - start_time):.0f} per second")


def time_commands(cluster: LocalCluster, round_count: int) -> None:
    milliseconds: dict[str, list[float]] = {command: [] for command in COMMANDS}
    for number in range(round_count):
        for command, samples in milliseconds.items():
            start_time = time.monotonic()
            cluster.run_command(*command.replace("N", str(number)).split())
            samples.append(1000 * (time.monotonic() - start_time))
    print("Median and maximum in ms, with the start of the process:")
    for command, samples in milliseconds.items():
        print(f"{statistics.median(samples):4.0f} {max(samples):4.0f} {command}")


def main() -> None:
    options = parse_options()
    with run_client_cluster(options, is_sparse=True) as cluster:
        create_catalog(cluster, options)
        uris = [cluster.create_volume(f"busy{index}", 64 * MIB, f"gateway{index}") for index in range(2)]
        with create_load(cluster, options, uris).start("--rate", 200, "--duration", 0):
            time_commands(cluster, options.rounds)


if __name__ == "__main__":
    main()
