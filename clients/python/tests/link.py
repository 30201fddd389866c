"""A TCP relay that can lose everything in either direction."""

import contextlib
import select
import socket
import threading
import time
from typing import Self

from harrowgate.connection import parse_address


class Link:
    """Relays one connection at a time to an edge."""

    def __init__(self, edge: str) -> None:
        self.lose_requests = self.lose_answers = False
        self.connections = self.uploaded = 0
        self.bytes_a_second = 0  # If set, of what the client sends.
        self.answer_bytes_a_second = 0  # If set, of what the edge sends.
        self.edge = parse_address(edge)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._cut = self._closed = False
        self._thread = threading.Thread(target=self._run)
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._cut = self._closed = True
        self._thread.join()
        self._listener.close()

    def restore(self) -> None:
        """Cut the damaged connection, and lose nothing on later ones."""
        self._cut = True

    def _run(self) -> None:
        while not self._closed:
            if select.select([self._listener], [], [], 0.02)[0]:
                self.connections += 1
                if self._cut:
                    self._cut = self.lose_requests = self.lose_answers = False
                with (
                    self._listener.accept()[0] as client,
                    socket.create_connection(self.edge) as edge,
                    contextlib.suppress(ConnectionError),
                ):
                    self._relay(client, edge)

    def _relay(self, client: socket.socket, edge: socket.socket) -> None:
        while not (self._cut or self._closed):
            for source in select.select([client, edge], [], [], 0.02)[0]:
                if not (data := source.recv(self.bytes_a_second // 10 or 65_536)):
                    return
                if source is edge:
                    if not self.lose_answers:
                        self._answer(client, data)
                elif not self.lose_requests:
                    edge.sendall(data)
                    self.uploaded += len(data)
                    time.sleep(len(data) / self.bytes_a_second if self.bytes_a_second else 0)

    def _answer(self, client: socket.socket, data: bytes) -> None:
        step = self.answer_bytes_a_second // 20 or len(data)
        for at in range(0, len(data), step):
            time.sleep(0.05 if self.answer_bytes_a_second else 0)
            client.sendall(data[at : at + step])
