"""Every benchmark runs at a small size and reports its figures. Speed is not judged here.

A benchmark fails by itself on a client error or a wrong read.
"""

import json
import os
import sys

import pytest

from bench.local_cluster import BINARY_DIRECTORY, MIB, REPOSITORY_ROOT
from support import run_tool

SMALL_CLIENT_OPTIONS = "--disk-mib 256 --gateways 2 --seconds 1"
CORE_OPTIONS = f"--first-core {min(os.sched_getaffinity(0))} --cores {len(os.sched_getaffinity(0))}"


@pytest.fixture
def run_benchmark(strew_binary, data_directory):
    """Returns the printed output, and the JSON results if `has_results`."""
    def run(name, options="", has_results=True):
        output_path = data_directory / "results.json"
        output = run_tool(sys.executable, "-m", f"bench.{name}", "--strew", strew_binary, "--data-directory",
                          data_directory, *options.split(), *(["--output", output_path] if has_results else []),
                          cwd=REPOSITORY_ROOT)
        assert list(data_directory.iterdir()) == ([output_path] if has_results else [])
        return output, json.loads(output_path.read_text()) if has_results else None

    return run


@pytest.mark.parametrize("name, options", [("demo", ""),
                                           pytest.param("rebuild", "--profile small", marks=pytest.mark.long)])
def test_main_job_reports_rebuild(run_benchmark, data_directory, name, options):
    output, results = run_benchmark(name, options)
    assert f"{results['summary']['projected_seconds']:.0f} s" in output
    assert results["summary"]["total_lost_bytes"] > 32 * MIB
    assert results["rebuilds"][0]["load"]["marked"]["reads"]["count"] > 0
    for chart in ("disk-load", "client-p99"):
        assert run_tool(sys.executable, "-m", "bench.plot_rebuild", chart, data_directory / "results.json",
                        cwd=REPOSITORY_ROOT).startswith("<svg")


@pytest.mark.exclusive
@pytest.mark.xdist_group("first_core")
@pytest.mark.parametrize("options, bytes_read_per_byte", [("--code clay", 2.75),
                                                          ("--code reed-solomon --unthrottled", 8)])
def test_single_node_repairs_in_both_directions_beside_its_clients(run_benchmark, options, bytes_read_per_byte):
    output, results = run_benchmark("single_node", f"{options} --cores 1 --seconds 2 --baseline-seconds 1 "
                                    "--warmup-seconds 0 --connections 24 --append-rate 500 --renewal-rate 200 "
                                    "--read-rate 400 --disk-mib 32 --chunks-per-range 1")
    assert output.endswith(f"{results['summary']['cpu_seconds_per_gb']:.2f} CPU s/GB\n")
    repair = results["repair"]
    assert repair["inbound_bytes"] > 0 and repair["outbound_bytes"] > 0
    assert repair["appends"]["count"] > 500 and repair["reads"]["count"] > 400 and repair["renewals"]["count"] > 200
    assert repair["cores"]["busiest_thread"] >= repair["cores"]["main_thread"] > 0
    assert 0 < repair["iterations"]["p999_us"] <= repair["iterations"]["max_us"]
    counters = results["final_counters"]
    assert counters["rpc.tls_started"] > 24
    assert counters["repair.read_bytes"] >= bytes_read_per_byte * counters["repair.written_bytes"] > 0


def test_bare_repair_loop_decodes_what_it_receives(data_directory):
    output = run_tool(BINARY_DIRECTORY / "strew_repair_loop", "--data-directory", data_directory, "--threads", 2,
                      "--file-mib", 8, "--seconds", 1)
    assert output.startswith("2 threads: ") and output.endswith(" CPU s/GB\n")
    assert list(data_directory.iterdir()) == []


def test_overwrites_of_a_nearly_full_cluster_succeed_with_bounded_amplification(run_benchmark):
    _, rows = run_benchmark("aging", "--load uniform --disk-mib 64 --live-percent 60 --volumes 2 --aging-passes 1 "
                                     "--passes 1 --runs 1 --seconds 0.2")
    row = next(row for row in rows if row["name"] == "uniform")
    assert 1.1 < row["write_amplification"] < 5


def test_stall_benchmark_reports_each_case(run_benchmark):
    _, (stall, failover) = run_benchmark(
        "stalls", "--cases pause_node restart_gateway --repeats 1 --fault-seconds 1 --rate 100")
    assert 0 < stall["write_p99_ms"] <= stall["write_max_ms"]
    assert 0 < failover["first_read_seconds"] <= failover["first_write_seconds"]


@pytest.mark.long
@pytest.mark.parametrize("name, options, expected_row_name", [
    ("snapshots", "--volume-mib 32 --snapshots 2 --clones 4", "boot storm"),
    ("encryption", "--runs 1", "write_peak"),
    ("fleet_load", "--iops 1000 --volumes 8 --load-threads 2 --runs 1", "rebuild"),
    ("peer_table", f"{CORE_OPTIONS} --runs 1 --aging-seconds 1 --pause-runs 1 --pause-seconds 1", "rebuild"),
    ("cloud_load", "--iops-per-machine 20 --volumes 8 --live-percent 5 --aging-passes 0.1 --runs 1", "machine_death"),
], ids=["snapshots", "encryption", "fleet_load", "peer_table", "cloud_load"])
def test_client_benchmark_reports_row(run_benchmark, name, options, expected_row_name):
    _, rows = run_benchmark(name, f"{SMALL_CLIENT_OPTIONS} {options}")
    assert next(row for row in rows if row["name"] == expected_row_name)["iops"] > 0


@pytest.mark.long
@pytest.mark.parametrize("name, options, expected_text", [
    ("boot_storm", "--clones 3 --read-mib 1 --runs 1", "Ratio: "),
    ("busy_neighbor", "--disk-mib 256 --seconds 1", "Neighbors: p99"),
    ("command_latency", "--disk-mib 256 --volumes 100 --tenants 2 --rounds 1", " tenant list"),
    ("interfaces", "--disk-mib 256 --volume-mib 16 --seconds 1", "write_nvme"),
    ("many_volumes", f"{SMALL_CLIENT_OPTIONS} --volumes 0 --catalog-volumes 100", "With 100 volumes"),
    ("overload", "--gateways 2 --depths 1 8 --seconds 1", "Small writes: p99"),
    ("second_site", "--disk-mib 256 --volume-mib 64", "incremental: "),
], ids=["boot_storm", "busy_neighbor", "command_latency", "interfaces", "many_volumes", "overload", "second_site"])
def test_benchmark_prints_figures(run_benchmark, name, options, expected_text):
    assert expected_text in run_benchmark(name, options, has_results=False)[0]


@pytest.mark.long
def test_control_plane_benchmark_reports_worst_figures(run_benchmark):
    output, results = run_benchmark("control_plane", "--machines 14 --repeats 1 --seconds 1")
    assert "seconds_from_kill_to_answer" in output
    assert all(results[name] > 0 for name in ("power_loss_seconds", "leader_change_seconds", "leader_thread_cores"))
