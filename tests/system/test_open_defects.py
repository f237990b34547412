"""Runs each script of open_defects/ as a test that is expected to fail.

A script starts its own cluster, and exits with 1 while its defect exists, with 0 once it is fixed, and with 2 if its
set-up fails. With --control it omits the trigger.
"""

import ast
import os
import subprocess
import sys
from pathlib import Path

import pytest

from bench.local_cluster import REPOSITORY_ROOT, reserve_ports
from known_defect import assert_promise, mark_known_defect

pytestmark = pytest.mark.long

SCRIPT_DIRECTORY = Path(__file__).parent / "open_defects"
DEBIAN_IMAGE_DIRECTORY = REPOSITORY_ROOT / "build/debian-image"
PORT_COUNT = 100
SCRIPT_TIMEOUT_SECONDS = 1500
CLEANUP_TIMEOUT_SECONDS = 120
HELPER_MODULES = {
    "api_client", "api_helper", "async_clients", "cluster_helper", "identity_helper", "libvirt_helper",
    "linux_host", "loss_helper", "manual_helper", "operator_helper", "raw_nbd_helper", "recovery_helper",
    "repair_cluster", "stress_helper", "systemd_guest", "unix_nbd"}
TIMING_DEPENDENT_SCRIPTS = {
    "client_that_exits_during_a_reload_stays_listed",
    "handoff_in_a_control_outage_stops_the_volume",
    "health_is_ok_while_a_spare_lane_has_a_failed_disk",
    "killed_node_exits_at_the_idle_priority",
    "partly_cut_off_recoverer_is_never_replaced",
    "working_gateway_is_taken_over_as_unwritable",
}


def make_test_case(script_path):
    summary = ast.get_docstring(ast.parse(script_path.read_text())).split("\n\n")[0].replace("\n", " ")
    mark = mark_known_defect(summary, depends_on_timing=script_path.stem in TIMING_DEPENDENT_SCRIPTS)
    return pytest.param(script_path, id=script_path.stem, marks=mark)


def run_script(script_path, environment, log_path):
    """Returns the exit status. The output goes to a file, since a surviving child process would keep a pipe open."""
    with log_path.open("w") as log_file:
        process = subprocess.Popen([sys.executable, "-B", script_path], env=environment, stdout=log_file,
                                   stderr=subprocess.STDOUT)
    try:
        return process.wait(SCRIPT_TIMEOUT_SECONDS)
    finally:
        process.terminate()  # The script then stops its cluster.
        process.wait(CLEANUP_TIMEOUT_SECONDS)


@pytest.mark.timeout(SCRIPT_TIMEOUT_SECONDS + 2 * CLEANUP_TIMEOUT_SECONDS)
@pytest.mark.parametrize("script_path", [make_test_case(path) for path in sorted(SCRIPT_DIRECTORY.glob("*.py"))
                                         if path.stem not in HELPER_MODULES])
def test_script_shows_no_defect(script_path, strew_binary, data_directory, tmp_path):
    needs_debian_image = "systemd_guest" in script_path.read_text()
    if needs_debian_image and os.geteuid() != 0 and not (DEBIAN_IMAGE_DIRECTORY / "root.img").exists():
        pytest.skip(f"debootstrap needs root to create {DEBIAN_IMAGE_DIRECTORY}")
    log_path = tmp_path / "script.log"
    with reserve_ports(PORT_COUNT) as base_port:
        environment = dict(
            os.environ, STREW=str(strew_binary), STREW_SOURCE=str(REPOSITORY_ROOT), DATA_DIRECTORY=str(data_directory),
            BASE_PORT=str(base_port), PREVIOUS_STREW=str(REPOSITORY_ROOT / "build/f58c9f2/strew"),
            DEBIAN_IMAGE_DIRECTORY=str(DEBIAN_IMAGE_DIRECTORY),
            PYTHONPATH=f"{REPOSITORY_ROOT}:{SCRIPT_DIRECTORY.parent}")
        exit_status = run_script(script_path, environment, log_path)
    output = log_path.read_text(errors="replace")
    # Python also exits with 1 after a failed import, so that status counts only together with the verdict.
    shows_defect = exit_status == 1 and any(line.startswith("BUG: ") for line in output.splitlines())
    assert shows_defect or exit_status == 0, f"the set-up failed with exit status {exit_status}:\n{output}"
    assert_promise(not shows_defect, output)
