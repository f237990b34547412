"""Sends the same 4 KiB requests to one aged volume through each frontend."""

from functools import partial

from bench.benchmark_cluster import create_client_parser, create_load, run_client_cluster, save_results
from bench.client_measurement import measure_load
from bench.local_cluster import MIB
from bench.peer_table import Workload, run_strew_load

WORKLOADS = {"read": Workload("4K", "uniform", 0, 32, volume_count=1),
             "write": Workload("4K", "uniform", 100, 32, volume_count=1)}
FRONTENDS = ("nbd", "vhost", "nvme")


def main() -> None:
    parser = create_client_parser(__doc__, gateway_count=1)
    parser.set_defaults(seconds=3)
    parser.add_argument("--volume-mib", type=int, default=512)
    parser.add_argument("--frontends", nargs="+", choices=FRONTENDS, default=list(FRONTENDS))
    options = parser.parse_args()
    rows = []
    with run_client_cluster(options, is_sparse=True) as cluster:
        uris = {"nbd": cluster.create_volume("volume0", options.volume_mib * MIB, "gateway0")}
        if "vhost" in options.frontends:
            uris["vhost"] = cluster.get_vhost_uri("volume0")
        if "nvme" in options.frontends:
            uris["nvme"] = cluster.get_nvme_uris("volume0", ["gateway0"])[0]
        load = create_load(cluster, options, [uris["nbd"]])
        load.fill_volumes()
        load.run("--sizes", "4K", "--write-percent", 100, "--pattern", "uniform", "--depth", 128, "--passes", 1)
        for name, workload in WORKLOADS.items():
            for frontend in options.frontends:
                load.uris = [uris[frontend]]
                rows.append(measure_load(cluster, f"{name}_{frontend}",
                                         partial(run_strew_load, load, 1, workload, options.seconds)))
        load.verify_volumes()
    save_results(options, rows)


if __name__ == "__main__":
    main()
