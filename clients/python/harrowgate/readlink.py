"""A consumer's connection, which moves from edge to edge until it is served."""

import contextlib
import logging
import random
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from . import lookout, wire
from .batches import OtherClusterError, ReadError
from .connection import HASTY_SECONDS, Connection, EdgeError, WaitedError

PATIENCE = 5.0  # Seconds without a byte, beyond the edge's wait, after which a connection counts as dead.

_ERROR, _CHOOSE, _GROUPS = 7, 27, 28
_BARRED = (4, 5)  # The error codes forbidden and revoked.
_HEADER = struct.Struct("<IBB")

_log = logging.getLogger("harrowgate")
_T = TypeVar("_T")


class RetryError(Exception):
    """This edge cannot answer now."""


class GroupCountError(Exception):
    """The cluster has another number of groups than the link was made for."""

    def __init__(self, count: int) -> None:
        super().__init__(f"the cluster has {count} groups")
        self.count = count


class InterruptedReadError(Exception):
    """Another thread has ended the call."""


class ReadLink:
    """One thread at a time may use it, and any may interrupt it.

    choice is a group and the number of groups, if there are several. A pinned link keeps to
    the cluster that it is given, or else to the first that it meets.
    """

    def __init__(
        self,
        edges: Sequence[tuple[str, int]],
        context: ssl.SSLContext,
        *,
        cluster: str,
        pinned: bool,
        choice: tuple[int, int] | None,
        keep_alive: float,
        lookout_frame: Callable[[float], bytes],
    ) -> None:
        self._edges = random.sample(edges, len(edges))
        self._context, self._pinned, self._choice = context, pinned, choice
        self._keep_alive, self._lookout_frame = keep_alive, lookout_frame
        self.cluster = cluster
        self.fresh = False  # It has connected anew since its reader last cleared this.
        self.trouble = ""  # Why its last attempt failed, if it did.
        self._socket: socket.socket | None = None
        self._lookout: lookout.Lookout | None = None
        self._interrupted = threading.Event()
        self._foreign = 0

    def close(self) -> None:
        """Disconnect. The next call connects again."""
        if self._socket is not None:
            self._socket.close()
        if self._lookout is not None:
            self._lookout.close()
        self._socket, self._lookout = None, None

    def interrupt(self) -> None:
        """End the present call, and every further one until resume."""
        self._interrupted.set()
        if (connected := self._socket) is not None:
            with contextlib.suppress(OSError):
                socket.socket.shutdown(connected, socket.SHUT_RDWR)  # Its TLS is the other thread's.

    def resume(self) -> None:
        self._interrupted.clear()

    def _check_interrupted(self) -> None:
        if self._interrupted.is_set():
            raise InterruptedReadError

    def insist(self, attempt: Callable[[float], _T], until: float) -> _T:
        """Repeat an attempt, at one edge after another. It is told the seconds that are left."""
        pause, hasty, warn_at = 0.01, HASTY_SECONDS, time.monotonic() + PATIENCE
        while True:
            try:
                self._check_interrupted()
                left = max(0.01, until - time.monotonic())
                self._connect(left, hasty, stay=pause)
                self._check_interrupted()
                result, self.trouble = attempt(left), ""
            except (OSError, EdgeError, RetryError, wire.ProtocolError, struct.error) as error:
                self.close()
                self._check_interrupted()
                paused = isinstance(error, WaitedError)  # At an edge, which would have told of the end.
                if isinstance(error, TimeoutError) and not paused:
                    hasty *= 1.5
                self.trouble = trouble = "edge {}:{}: {}".format(*self._edges[0], error)
                if isinstance(error, EdgeError) and error.code in _BARRED:
                    raise ReadError(trouble) from error
            except BaseException:
                self.close()  # An answer may be half read.
                raise
            else:
                return result
            self._edges.append(self._edges.pop(0))
            if (now := time.monotonic()) >= until:
                raise TimeoutError(f"no answer in time ({trouble})")
            if now >= warn_at:
                _log.warning("the consumer is not being served, and goes on trying: %s", trouble)
                warn_at = now + 60
            if not paused:
                self._interrupted.wait(min(random.uniform(pause / 2, pause), PATIENCE, until - now))
            pause = min(2 * pause, max(2.0, self._keep_alive / 8))

    def _connect(self, left: float, hasty: float, stay: float) -> None:
        if self._socket is not None:
            return
        foreign, self._foreign = self._foreign, 0
        connection = Connection(
            self._edges[0], self._context, min(left, 2 * PATIENCE), hasty=hasty, stay=stay
        )
        self._socket, cluster = connection.socket, connection.greeting.cluster.hex()
        self.fresh = True
        if self._pinned and self.cluster and cluster != self.cluster:
            self._foreign = foreign + 1
            if self._foreign >= len(self._edges):
                raise OtherClusterError(f"the edges serve cluster {cluster}, not {self.cluster}")
            raise RetryError(f"it serves cluster {cluster}")
        self.cluster = cluster
        if self._choice is not None:
            self._socket.settimeout(PATIENCE)
            self._socket.sendall(frame_of(_CHOOSE, bytes(self._choice)))

    def ask(self, kind: int, body: bytes, answer: int, seconds: float, after: int = 0) -> bytes:
        """Send a request and return its answer. after is the position for which a long fetch waits."""
        assert self._socket is not None
        self._socket.settimeout(seconds)
        self._socket.sendall(frame_of(kind, body))
        if seconds > lookout.NEEDED_ABOVE + PATIENCE and len(self._edges) > 1:
            self._watch(seconds, after)
        while True:
            length, version, got = _HEADER.unpack(self._read(_HEADER.size))
            if version != wire.VERSION or not 2 <= length <= wire.MAX_FRAME_FROM_EDGE:
                raise wire.ProtocolError(f"a frame of version {version} and length {length}")
            frame = self._read(length - 2)
            if got == _ERROR and frame:
                raise EdgeError(wire.Error(frame[0], frame[1:].decode(errors="replace")))
            if got == _GROUPS and frame:
                raise GroupCountError(frame[0])
            if got == answer and frame[:8] == body[:8]:
                return frame

    def _watch(self, seconds: float, after: int) -> None:
        """Wait for an answer to begin, with a lookout at another edge."""
        assert isinstance(self._socket, ssl.SSLSocket)
        if self._lookout is None:
            self._lookout = lookout.Lookout(
                self._edges[1:],
                self._context,
                self._keep_alive,
                self._lookout_frame,
            )
        self._lookout.watch(self._socket, after, seconds)

    def _read(self, size: int) -> bytes:
        assert self._socket is not None
        data = bytearray()
        while len(data) < size:
            if not (more := self._socket.recv(size - len(data))):
                raise ConnectionError("the edge closed the connection")
            data += more
        return bytes(data)


def frame_of(kind: int, body: bytes) -> bytes:
    return _HEADER.pack(len(body) + 2, wire.VERSION, kind) + body
