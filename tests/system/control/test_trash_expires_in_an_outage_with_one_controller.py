"""The trash does not age while its leader, which is the only controller, can commit nothing."""

import re
import time

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB


def test_entry_survives_an_outage_of_all_nodes(start_cluster):
    retention_seconds = 12
    cluster = start_cluster(settings=(f"controller.trash_retention={retention_seconds}s",))
    cluster.kill_processes(cluster.get_pids("controller"))
    cluster.config_path.write_text(re.sub(r'(?m)^((?:controller|api)_addresses = \[\s*"[^"]*")[^\]]*', r"\1",
                                          cluster.config_path.read_text()))
    cluster.start_processes(["controller0"])
    cluster.wait_for_health("ok")
    cluster.run_command("volume", "create", "vm1", "--size", MIB)
    cluster.run_command("volume", "delete", "vm1")
    with kill_and_restart(cluster, list(cluster.get_pids("node"))):
        time.sleep(retention_seconds + 2)
    cluster.run_command("trash", "restore", "vm1")
