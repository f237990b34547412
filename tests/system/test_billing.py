"""The counters that bills use count each request once."""

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import get_volume
from reload_steps import reload_gateway
from support import connect_nbd


def create_tenant_volume(cluster, name):
    cluster.run_command("volume", "create", name, "--size", MIB, "--tenant", "acme")
    return connect_nbd(cluster.get_uri(name))


def write_blocks(handle, write_count):
    for _ in range(write_count):
        handle.pwrite(b"w" * BLOCK_BYTES, 0)


def count_volume_writes(cluster, name):
    return get_volume(cluster, name)["writes"]["request_count"]


def test_tenant_is_billed_for_the_requests_before_a_reload_and_a_deletion(cluster):
    cluster.run_command("tenant", "create", "acme")
    handle = create_tenant_volume(cluster, "kept")
    for index in range(3):
        write_blocks(create_tenant_volume(cluster, f"deleted{index}"), 10)
        cluster.run_command("volume", "delete", f"deleted{index}", "--force", "--permanent")
    for _ in range(3):
        cluster.wait_for_health("ok")
        write_blocks(handle, 100)
        reload_gateway(cluster)
    write_blocks(create_tenant_volume(cluster, "last"), 1)
    wait_until(lambda: count_volume_writes(cluster, "last") == 1, "the gateway has reported")
    assert cluster.query_object("tenant", "show", "acme")["writes"]["request_count"] == 331


def test_series_of_a_name_does_not_continue_with_the_total_of_another(cluster):
    cluster.run_command("tenant", "create", "acme")
    handle = create_tenant_volume(cluster, "db-new")
    for name, command in (("db-new", ["rename", "db-new", "db"]), ("db", ["assign", "db", "--tenant", ""])):
        write_blocks(handle, 5)
        wait_until(lambda: count_volume_writes(cluster, name) == 5, "the gateway has reported")
        cluster.run_command("volume", *command)
        assert count_volume_writes(cluster, "db") == 0
