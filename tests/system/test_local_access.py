"""Another user of the machine can change neither the control state nor the volumes of a `strew local` cluster."""

import base64
import json
import os
import ssl
import stat
import subprocess
import sys
import urllib.request

import pytest

from bench.local_cluster import MIB
from support import run_tool

OTHER_USER = 61001
CONNECT_SCRIPT = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])"


@pytest.mark.parametrize("transport", [None, "tls"])
def test_etcd_refuses_a_write_without_credentials(start_cluster, transport):
    def try_put(endpoint):
        try:
            urllib.request.urlopen(f"{endpoint}/v3/kv/put", body, timeout=60, context=context).close()
        except OSError:
            return False
        return True

    cluster = start_cluster(nbd_transport=transport)
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    body = json.dumps({"key": base64.b64encode(b"probe").decode()}).encode()
    assert not any(map(try_put, cluster.cluster_settings["etcd_endpoints"]))


@pytest.mark.skipif(os.geteuid() != 0, reason="a client runs as another user")
def test_default_cluster_admits_no_other_user_with_any_umask(start_cluster):
    previous_umask = os.umask(0)
    try:
        cluster = start_cluster(nbd_transport=None)
    finally:
        os.umask(previous_umask)
    assert int(run_tool("nbdinfo", "--size", cluster.create_volume("vm", 16 * MIB))) == 16 * MIB
    cluster.get_vhost_uri("vm")
    assert all(address.startswith("unix:") for address in cluster.get_nbd_addresses().values())
    paths = [cluster.directory, *cluster.directory.rglob("*")]
    assert [path for path in paths if path.lstat().st_mode & stat.S_IWOTH and not path.is_symlink()] == []
    socket_paths = [path for path in paths if path.is_socket()]
    assert len(socket_paths) >= 2
    for path in socket_paths:
        client = subprocess.run([sys.executable, "-I", "-c", CONNECT_SCRIPT, path.name], cwd=path.parent, text=True,
                                user=OTHER_USER, group=OTHER_USER, extra_groups=[], capture_output=True)
        assert "PermissionError" in client.stderr
