"""The thread that keeps a Publisher connected to some edge."""

import itertools
import random
import selectors
import socket
import ssl
import threading
import time
from collections.abc import Sequence

from . import wire
from .connection import Connection, EdgeError, parse_address
from .publisher import Publisher
from .timers import Backoff

_IDLE_PING_SECONDS = 30.0
_PINGS = 4
_UNKNOWN_VERSION = 3
_FATAL_CODES = (1, 2, 4, 5)


class Driver:
    """Hold `changed` to use the publisher or any method here. It is notified as writes finish."""

    def __init__(self, publisher: Publisher, edges: Sequence[str], context: ssl.SSLContext) -> None:
        self.changed = threading.Condition()
        self.stopped = ""  # The cause, once nothing more will be sent.
        self._publisher = publisher
        self._edges = {edge: parse_address(edge) for edge in random.sample(edges, len(edges))}
        self._context = context
        self._last_failure = ""
        self._rejected_by: set[str] = set()
        self._redial = Backoff(0.05, 5)
        self._patience = Backoff(5, 60)
        self._woken = False
        self._bell, self._ear = socket.socketpair()
        threading.Thread(target=self._run, name="harrowgate", daemon=True).start()

    def obstacle(self) -> str:
        """Say what has been holding writes up."""
        return self._last_failure or self._publisher.obstacle or "no answer from the cluster yet"

    def wake(self) -> None:
        """Have the thread look at the publisher again."""
        if not self._woken and not self.stopped:
            self._woken = True
            self._bell.send(b"\0")
            self.changed.notify_all()

    def stop(self, cause: str) -> None:
        if not self.stopped:
            self.wake()
            self.stopped = cause
            self._publisher.stop(cause)
            self.changed.notify_all()

    def _run(self) -> None:
        try:
            for edge in itertools.cycle(self._edges):
                with self.changed:
                    self._hush()
                    self.changed.wait_for(lambda: self.stopped or self._publisher.has_work())
                    if self.stopped:
                        return
                try:
                    connection = Connection(self._edges[edge], self._context, self._patience.current)
                    with connection.socket:
                        self._serve(connection)
                except (OSError, EdgeError, wire.ProtocolError) as error:
                    with self.changed:
                        self._failed(edge, error)
                        self.changed.wait_for(lambda: self.stopped, random.uniform(0, self._redial.next()))
        finally:
            with self.changed:
                self.stop("the client's thread failed")
                self._bell.close()
                self._ear.close()

    def _hush(self) -> None:
        if self._woken:
            self._ear.recv(1)
            self._woken = False

    def _failed(self, edge: str, error: Exception) -> None:
        self._last_failure = f"edge {edge}: {error}"
        self.changed.notify_all()  # Answers may have come just before the failure.
        if isinstance(error, TimeoutError):
            self._patience.next()  # The link may be slow and not dead.
        if _is_rejection(error):
            self._rejected_by.add(edge)
        fatal = isinstance(error, EdgeError) and error.code in _FATAL_CODES
        if fatal or len(self._rejected_by) == len(self._edges):
            self.stop(self._last_failure)

    def _serve(self, connection: Connection) -> None:
        """Exchange frames until the client stops or the connection fails."""
        publisher = self._publisher
        quiet_since, pings = time.monotonic(), 0
        with self.changed:
            self._last_failure = ""
            self._rejected_by.clear()
            publisher.connected(connection.greeting, connection.round_trip, quiet_since)
        with selectors.DefaultSelector() as selector:
            selector.register(self._ear, selectors.EVENT_READ)
            selector.register(connection.socket, selectors.EVENT_READ)
            while True:
                with self.changed:
                    if self.stopped:
                        return
                    self._hush()
                    now, was_busy = time.monotonic(), publisher.awaits_answer()
                    if self._receive(connection, now):
                        quiet_since, pings = now, 0
                    # Polling only with an empty backlog keeps it to one window.
                    connection.flush()
                    if not connection.outgoing:
                        connection.outgoing.extend(map(memoryview, publisher.poll(now)))
                        connection.flush()
                    patience = min(max(self._patience.current, 6 * publisher.round_trip.base()), 60)
                    busy = publisher.awaits_answer()
                    poll_at = publisher.deadline()
                    self.changed.notify_all()

                if busy and not was_busy and not pings:
                    quiet_since = now  # Silence counts from the first request after a lull.
                interval = patience / (_PINGS + 1) if busy or pings else _IDLE_PING_SECONDS
                if now >= quiet_since + interval:
                    if pings == _PINGS:
                        raise TimeoutError(f"no frame for {patience:.0f} s")
                    connection.outgoing.append(memoryview(wire.ping(pings)))
                    quiet_since, pings = now, pings + 1
                    continue
                until = (
                    quiet_since + interval if connection.outgoing else min(quiet_since + interval, poll_at)
                )
                writable = selectors.EVENT_WRITE if connection.outgoing else 0
                selector.modify(connection.socket, selectors.EVENT_READ | writable)
                selector.select(until - time.monotonic())

    def _receive(self, connection: Connection, now: float) -> bool:
        heard = False
        for frame in connection.receive():
            heard = True
            if isinstance(frame, wire.Answer):
                self._publisher.answered(frame, now)
                self._redial.reset()
                self._patience.reset()
            elif isinstance(frame, wire.Pong):
                self._publisher.saw(frame.commit, now)
        return heard


def _is_rejection(error: Exception) -> bool:
    """Tell whether dialling this edge again would fail in the same way."""
    if isinstance(error, ssl.SSLError):
        return any(word in str(error) for word in ("CERTIFICATE", "UNKNOWN_CA"))
    if isinstance(error, EdgeError):
        return error.code == _UNKNOWN_VERSION
    return isinstance(error, wire.ProtocolError)
