"""The thread that carries a Publisher's frames, to the edges that a Router chooses."""

import contextlib
import math
import selectors
import socket
import ssl
import threading
from collections.abc import Callable, Sequence

from . import wire
from .clock import real_time
from .connection import HASTY_SECONDS, Connection, Credential, EdgeError, parse_address
from .monitor import Monitor
from .outcomes import MayHaveRunError
from .publisher import Publisher
from .route import Router

_GOODBYE_SECONDS = 2.0
# Writes fail once every edge has refused the client for so long. A change may be under way.
_REJECTION_SECONDS = 4.0
_UNKNOWN_VERSION = 3
_FATAL_CODES = (1, 2, 4, 5)
_FAILURES = (OSError, UnicodeError, EdgeError, wire.ProtocolError)


class Driver:
    """Hold `changed` to use the publisher or any method here but disown. It is notified as writes finish."""

    def __init__(self, window: int, edges: Sequence[str], context: Credential) -> None:
        self.changed = Monitor()
        self.publisher = publisher = Publisher(window)
        self.stopped = ""  # The cause, once nothing more will be sent.
        self.inherited = False  # It is a copy that a fork made, and has no thread.
        self.shares_credential = False  # Its client was made by the parent of this process.
        self._addresses = {edge: parse_address(edge) for edge in edges}
        self._context = context
        context.renewer.edges = [parse_address(edge) for edge in edges]
        self._router = Router(list(self._addresses), lambda: publisher.round_trip.base())
        self._connections: dict[str, Connection] = {}
        self._last_failure = ""
        self._disowned = self._woken = False
        self._rejected_since: dict[str, float] = {}
        self._bell, self._ear = socket.socketpair()
        self._bell.setblocking(False)
        self._ear.setblocking(False)
        threading.Thread(target=self._run, name="harrowgate", daemon=True).start()

    def obstacle(self) -> str:
        """Say what has been holding writes up."""
        why = self._last_failure or self.publisher.obstacle or "no answer from the cluster yet"
        if self.publisher.rivalled and self.shares_credential:
            why += ": this client was made before a fork, so give each process a credential of its own"
        return why

    def explain(self, cause: str) -> str:
        """Add the obstacle to a cause for stopping, if writes are left."""
        return f"{cause}: {self.obstacle()}" if len(self.publisher) else cause

    def wake(self) -> None:
        """Have the thread look at the publisher again."""
        if not self._woken:
            self._ring()  # First, so that an interrupt between these lines cannot leave the thread asleep.
            self._woken = True

    def disown(self) -> None:
        """Finish the writes and then stop. The garbage collector may call this anywhere."""
        self._disowned = True
        self._ring()

    def drain(self, timeout: float | None) -> None:
        """Wait for the unfinished writes, and then briefly until the session's slot is given back."""
        publisher = self.publisher
        publisher.leaving = True
        self._ring()
        if self.changed.wait_for(lambda: not len(publisher), timeout):
            goodbye = _GOODBYE_SECONDS if timeout is None else min(timeout, _GOODBYE_SECONDS)
            self.changed.wait_for(lambda: self.stopped or not publisher.has_work(), goodbye)

    def stop(self, cause: str) -> None:
        if not self.stopped:
            self.publisher.stop(cause)
            self.stopped = cause
            self._ring()
            self.changed.notify_all()

    def take_failures(self) -> str:
        """Describe the failed writes that nobody has been told of, if there are any."""
        publisher = self.publisher
        count, publisher.unreported = publisher.unreported, 0
        return f"{count} failed unnoticed; the last write to fail {publisher.last_error}" if count > 0 else ""

    def forked(self) -> None:
        """In the child of a fork, leave the writes and the connections to the parent."""
        self.changed, self.inherited = Monitor(), True
        self._close_sockets()
        cause = "it was submitted before a fork, and only the parent process learns its outcome"
        waiting = list(self.publisher.waiting)
        with self.changed:
            self.stop(cause)
        for entry in waiting:
            entry.outcome = MayHaveRunError(cause)
        self.publisher.unreported, self.stopped = 0, "the client was closed"

    def _ring(self) -> None:
        with contextlib.suppress(OSError):  # It is ringing already, or the thread has ended.
            self._bell.send(b"\0")

    def _close_sockets(self) -> None:
        for each in [self._bell, self._ear, *(c.socket for c in self._connections.values())]:
            each.close()

    def _run(self) -> None:
        cause = "the client's thread failed"
        try:
            ready: set[str] = set()
            while (until := self._step(ready)) is not None:
                ready = self._wait(min(until, self._context.renewer.tend()))
            cause = "the client was dropped"
        finally:
            with self.changed:
                self.stop(cause)
                self._close_sockets()

    def _wait(self, until: float) -> set[str]:
        """Return the edges whose sockets are ready."""
        # Unlike epoll, poll has no state in the kernel for the child of a fork to share.
        with getattr(selectors, "PollSelector", selectors.SelectSelector)() as selector:
            selector.register(self._ear, selectors.EVENT_READ, "")
            for edge, c in self._connections.items():
                writable = selectors.EVENT_WRITE if c.outgoing else 0
                selector.register(c.socket, c.awaited or selectors.EVENT_READ | writable, edge)
            return {key.data for key, _ in selector.select(min(until - real_time(), 3600))}

    def _step(self, ready: set[str]) -> float | None:
        """Do what is due. Return when more will be, or None to end."""
        publisher, router = self.publisher, self._router
        with self.changed:
            self._woken = False
            if "" in ready:
                self._ear.recv(4096)
            publisher.leaving |= self._disowned
            if self.stopped:
                return None
            now = real_time()
            for edge in ready - {""}:
                self._guarded(self._receive, edge, now)
            publisher.expire(now)
            router.update(awaiting=publisher.awaits_answer())
            for edge in router.expired(now):
                self._failed(edge, TimeoutError("no answer in time"), now)
            if router.edge and not self.stopped:
                self._guarded(self._send, router.edge, now)
            self.changed.notify_all()
            if self._disowned and not publisher.has_work():
                return None
            if not publisher.has_work() and not self._connections:
                return math.inf
            edge_to_dial = router.dial(now)
            for unwanted in [e for e in self._connections if e == edge_to_dial or not router.wants(e)]:
                self._connections.pop(unwanted).socket.close()
            until = min(router.deadline(), self._poll_at(), publisher.expires_at())
        if edge_to_dial:
            self._dial(edge_to_dial)
            return now
        return until

    def _dial(self, edge: str) -> None:
        try:
            self._connections[edge] = Connection(self._addresses[edge], self._context)
        except _FAILURES as error:
            with self.changed:
                self._router.failed(edge, real_time())
                self._failed(edge, error, real_time())

    def _guarded(self, act: Callable[[str, float], None], edge: str, now: float) -> None:
        if (connection := self._connections.get(edge)) and self._router.wants(edge):
            try:
                act(edge, now)
            except _FAILURES as error:
                self._router.failed(edge, now, after_handshake=connection.opened)
                self._failed(edge, error, now)

    def _receive(self, edge: str, now: float) -> None:
        connection, publisher, router = self._connections[edge], self.publisher, self._router
        if connection.awaited:
            greeted = connection.advance()
            if connection.has_alternatives:
                router.hurry(edge, math.inf if connection.opened else HASTY_SECONDS)
            if connection.wait_reason is not None:
                router.told_to_wait(edge, now)
                self._last_failure = f"edge {edge} is waiting for the cluster: {connection.wait_reason!r}"
                self._rejected_since.pop(edge, None)
            if not greeted:
                return
            if (trip := router.greeted(edge, now)) is not None:
                publisher.connected(connection.greeting, trip, now)
            self._last_failure = ""
            self._rejected_since.clear()
            for unwanted in [e for e in self._connections if not router.wants(e)]:
                self._connections.pop(unwanted).socket.close()
        if edge == router.edge:
            for frame in connection.receive():
                self._last_failure = ""
                if isinstance(frame, wire.Answer):
                    router.heard(now, pong=None)
                    publisher.answered(frame, now)
                elif isinstance(frame, wire.Pong):
                    router.heard(now, pong=frame.token)
                    publisher.ponged(frame, now)
                elif isinstance(frame, wire.Dropped):
                    publisher.dropped(frame)

    def _send(self, edge: str, now: float) -> None:
        connection, publisher, router = self._connections[edge], self.publisher, self._router
        # Polling only with an empty backlog keeps it to one window.
        connection.flush()
        if not connection.outgoing and not publisher.deadline() <= now < self._poll_at():
            frames = publisher.poll(now)
            connection.outgoing.extend(map(memoryview, frames))
            if frames and publisher.awaits_answer():
                router.sent(sum(map(len, frames)), now)
            router.update(awaiting=publisher.awaits_answer())
        if token := router.ping(now, wanted=publisher.asks_clock(now)):
            connection.outgoing.append(memoryview(wire.ping(token)))
        connection.flush()

    def _poll_at(self) -> float:
        if not (edge := self._router.edge) or self._connections[edge].outgoing:
            return math.inf
        if self.publisher.awaits_answer():
            return max(self.publisher.deadline(), self._router.may_repeat_at())
        return self.publisher.deadline()

    def _failed(self, edge: str, error: Exception, now: float) -> None:
        if connection := self._connections.pop(edge, None):
            connection.socket.close()
        self._last_failure = cause = f"edge {edge}: {error}"
        if isinstance(error, EdgeError) and error.code in _FATAL_CODES:
            self.stop(cause)
        if not _is_rejection(error):
            self._rejected_since.pop(edge, None)
            return
        self._rejected_since.setdefault(edge, now)
        since = self._rejected_since.values()
        if len(since) == len(self._addresses) and now - min(since) >= _REJECTION_SECONDS:
            self.publisher.stop(cause)  # The next write has the edges tried again.
            self.changed.notify_all()


def _is_rejection(error: Exception) -> bool:
    """Tell whether the peer seems to be an edge that will not have this client, or of another cluster."""
    if isinstance(error, ssl.SSLCertVerificationError):
        return True
    if isinstance(error, ssl.SSLError):
        return any(word in str(error) for word in ("CERTIFICATE", "UNKNOWN_CA"))
    if isinstance(error, EdgeError):
        return error.code == _UNKNOWN_VERSION
    return isinstance(error, wire.ProtocolError)
