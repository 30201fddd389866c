"""Dials of further edges, beside a consumer's dial that has fallen silent.

A frozen edge's kernel accepts a connection, and then nothing happens. A slow link looks the same,
so the silent dial goes on, and the consumer keeps whichever handshake ends first.
"""

import contextlib
import selectors
import ssl
import time

from . import wire
from .connection import Connection, EdgeError

STAGGER = 1.5  # Seconds of silence before each further dial.
MOST = 2


class Rivals:
    def __init__(self, context: ssl.SSLContext) -> None:
        self._context = context
        self._dials: dict[Connection, tuple[str, int]] = {}
        self.begun = 0  # Since close, including the dials that have failed.

    def close(self) -> None:
        for connection in self._dials:
            connection.socket.close()
        self._dials, self.begun = {}, 0

    def dial(self, edge: tuple[str, int]) -> None:
        self.begun += 1
        with contextlib.suppress(OSError):
            self._dials[Connection(edge, self._context)] = edge

    def take(self, rival: Connection) -> tuple[str, int]:
        """Leave a connection to the caller, and return its edge."""
        return self._dials.pop(rival)

    def race(self, main: Connection, until: float) -> Connection | None:
        """Return main once it is ready, or else a rival once its handshake is over, or None at until."""
        while True:
            with selectors.DefaultSelector() as selector:
                for connection in (main, *self._dials):
                    selector.register(connection.socket, connection.awaited, connection)
                ready: list[Connection] = [key.data for key, _ in selector.select(until - time.monotonic())]
            if not ready:
                return None
            if main in ready:
                return main
            for rival in ready:
                try:
                    rival.advance()
                except (OSError, EdgeError, wire.ProtocolError):  # It is reported at this edge's own turn.
                    rival.socket.close()
                    del self._dials[rival]
                    continue
                if rival.opened:
                    return rival
