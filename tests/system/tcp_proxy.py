"""A TCP proxy that gives a client one address for several gateways."""

import contextlib
import socket
import threading
import time
from urllib.parse import urlsplit


class TcpProxy:
    """Never tells a gateway that a client has left, like a network that has lost the end of a connection."""

    def __init__(self, target_uri, request_delay_seconds=0):
        self._request_delay_seconds = request_delay_seconds
        self._target = urlsplit(target_uri)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._client_sockets = []
        self._gateway_sockets = []
        self._is_last_data_a_request = False
        self.uri = self._target._replace(netloc=f"127.0.0.1:{self._listener.getsockname()[1]}").geturl()
        threading.Thread(target=self._accept_clients, daemon=True).start()

    def switch_target(self, target_uri):
        """Disconnects the clients. What they have sent stays on its way to the previous gateway."""
        self._target = urlsplit(target_uri)
        for client in list(self._client_sockets):
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    def has_unanswered_request(self):
        return self._is_last_data_a_request

    def close(self):
        for connection in [self._listener, *self._client_sockets, *self._gateway_sockets]:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()

    def _accept_clients(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self._client_sockets.append(client)
                try:
                    gateway = socket.create_connection((self._target.hostname, self._target.port))
                except ConnectionError:
                    client.close()
                    continue
                self._gateway_sockets.append(gateway)
                for arguments in ((client, gateway, True), (gateway, client, False)):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._copy_stream, args=arguments, daemon=True).start()

    def _copy_stream(self, source, destination, is_from_client):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                self._is_last_data_a_request = is_from_client
                if is_from_client and self._request_delay_seconds:
                    time.sleep(self._request_delay_seconds)
                destination.sendall(data)
        if not is_from_client:
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)
