"""Concurrent tests get ports that are neither reserved nor in use."""

import socket

from bench.local_cluster import reserve_ports


def test_ports_are_skipped_while_a_socket_of_their_previous_user_is_open():
    with reserve_ports(30) as first_port:
        listener = socket.create_server(("127.0.0.1", first_port + 12))
    with listener, reserve_ports(30) as second_port, reserve_ports(30) as third_port:
        assert len({first_port, second_port, third_port}) == 3
