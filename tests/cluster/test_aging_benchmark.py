"""GC keeps a nearly full cluster writable under overwrites, and its benchmark reports what that costs."""

import json
import sys

from bench.local_cluster import BINARY_DIRECTORY
from support import run_tool


def test_overwrites_of_a_nearly_full_cluster_succeed_with_bounded_amplification(strew_binary, data_directory):
    output_path = data_directory / "results.json"
    # The benchmark fails on a refused write or a wrong read.
    run_tool(sys.executable, "-m", "bench.aging", "--strew", strew_binary, "--data-directory", data_directory,
             "--load", "uniform", "--disk-mib", 64, "--live-percent", 60, "--volumes", 2, "--aging-passes", 1,
             "--passes", 1, "--runs", 1, "--seconds", 0.2, "--output", output_path,
             cwd=BINARY_DIRECTORY.parent.parent)
    row = next(row for row in json.loads(output_path.read_text()) if row["name"] == "uniform")
    assert 1.1 < row["write_amplification"] < 5
