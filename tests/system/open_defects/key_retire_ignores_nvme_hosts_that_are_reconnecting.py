"""`key retire` succeeds without --force while an NVMe host depends on the previous key, so the host loses its disks.

Trigger: the volume's attach was repeated after `key activate`, but the host's open path has its old secret. The
gateway restarts, and `key retire` runs in the host's reconnect delay (10 s in Linux).

Cause: NvmeServer::list_outdated_hosts knows only open connections.

Control: no restart. `key retire` is then refused.
"""

import signal

import raw_nvme
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until


def restart_processes(names):
    cluster.kill_processes(names, signal.SIGTERM)
    cluster.run_local("start", *names)


def attach_host():
    return cluster.get_json("volume", "attach", "vm1", "--host", raw_nvme.HOST_NQN)


def can_connect(attachment):
    try:
        with raw_nvme.Path(attachment):
            return True
    except raw_nvme.AuthenticationFailure:
        return False


with Cluster(gateway_count=1) as cluster:
    cluster.run_command("volume", "create", "vm1", "--size", "1M")
    old_attachment = attach_host()
    with raw_nvme.Path(old_attachment) as path:
        path.write(0, b"a" * 4096)
        cluster.run_command("key", "add")
        cluster.run_command("key", "activate")
        assert wait_until(lambda: attach_host()["dhchap_secret"] != old_attachment["dhchap_secret"], 20)
        cluster.run_command("etcd-certificate", cluster.directory / "certificates")
        for name in [name for name in cluster.get_pids() if name.startswith("etcd")]:
            restart_processes([name])
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            refusal = cluster.try_command("key", "retire").stderr
            assert "NVMe host" in refusal, refusal
            restart_processes(["gateway0"])
        is_retired = wait_until(lambda: cluster.try_command("key", "retire").returncode == 0, 5)
        is_refused = wait_until(lambda: not can_connect(old_attachment), 4)
exit_with_verdict(is_retired and is_refused, f"key retired: {is_retired}; the reconnect is refused: {is_refused}")
