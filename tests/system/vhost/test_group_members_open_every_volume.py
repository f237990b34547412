"""Membership in the gateway's group, which each QEMU needs, does not open another guest's vhost-user socket."""

import os
import subprocess
import sys

import pytest

from bench.local_cluster import MIB
from guest_steps import get_socket_path
from known_defect import assert_promise, mark_known_defect

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the clients run as other users")

FIRST_USER, SECOND_USER = 61001, 61002
# It prints the size of the reply to GET_FEATURES. A failure to connect is an error of the set-up.
CLIENT = """
import socket, struct, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
try:
    connection.sendall(struct.pack("<III", 1, 1, 0))
    print(len(connection.recv(20)))
except ConnectionError:
    print(0)
"""


def start_with_package_umask(start_cluster, transport):
    previous_umask = os.umask(0o007)
    try:
        cluster = start_cluster(settings=(f"local.nbd_transport={transport}",))
    finally:
        os.umask(previous_umask)
    cluster.create_volume("vm", 16 * MIB)
    return cluster


def list_admitted_users(cluster):
    directory, name = os.path.split(get_socket_path(cluster, "vm"))
    return [user for user in (FIRST_USER, SECOND_USER)
            if int(subprocess.check_output([sys.executable, "-I", "-c", CLIENT, name], cwd=directory, user=user))]


def test_gateway_with_tls_admits_only_the_named_user(start_cluster):
    cluster = start_with_package_umask(start_cluster, "tls")
    assert_promise(list_admitted_users(cluster) == [], "a member of the group has opened the volume")
    cluster.run_command("volume", "socket", "vm", "--user", FIRST_USER)
    assert list_admitted_users(cluster) == [FIRST_USER]


@mark_known_defect("without TLS, only the group limits the access to a socket")
def test_default_gateway_admits_no_unnamed_user(start_cluster):
    cluster = start_with_package_umask(start_cluster, "unix")
    assert_promise(list_admitted_users(cluster) == [], "a member of the group has opened the volume")


def test_named_user_excludes_the_rest_of_the_group(start_cluster):
    cluster = start_with_package_umask(start_cluster, "tcp")
    assert list_admitted_users(cluster) == [FIRST_USER, SECOND_USER]
    for user in (FIRST_USER, SECOND_USER):
        cluster.run_command("volume", "socket", "vm", "--user", user)
        assert list_admitted_users(cluster) == [user]
    for user, cause in {"": "it is empty", "no such user": "neither a user name", "-1": "neither a user name"}.items():
        assert cause in cluster.try_command("volume", "socket", "vm", "--user", user).stderr
