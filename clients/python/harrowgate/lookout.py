"""Further connections, which show that a listener's edge is keeping a record from it.

A listener's connection is silent for minutes, so a frozen edge looks like a lack of records. The
lookout waits at two other edges for the same next record. It works only while the listener waits.
"""

import math
import random
import selectors
import ssl
import time
from collections.abc import Callable, Sequence

from . import wire
from .connection import Connection, EdgeError

NEEDED_ABOVE = 14.0  # With a shorter wait, a listener finds a frozen edge soon enough by itself.

_DELAY = 2.0  # It spares a consumer that only catches up and stops.
_POSTS = 2
_OVERDUE = 2.0  # How long after the lookout the listener may get a record.
_REST = 2.0  # It follows each record that the lookout sees, so that few are sent twice.
_PATIENCE = 5.0
_LONGEST_PAUSE = 8.0  # Between two dials of one post.
# With so long a keep-alive, the lookout asks only every _LONG_WAIT. The edge's TCP keep-alives, which
# are far smaller, then keep it in the memory of any NAT.
_QUIET_KEEP_ALIVE = 180.0
_LONG_WAIT = 1500.0


class Lookout:
    """edges are those that the listener is not using. ask makes a fetch of one record, given its wait."""

    def __init__(
        self,
        edges: Sequence[tuple[str, int]],
        context: ssl.SSLContext,
        keep_alive: float,
        ask: Callable[[float], bytes],
    ) -> None:
        wait = _LONG_WAIT if keep_alive >= _QUIET_KEEP_ALIVE else keep_alive
        self._spare = list(edges[_POSTS:])
        self._posts = [_Post(edge, context, wait, ask) for edge in edges[:_POSTS]]
        self.witness: tuple[str, int] | None = None  # The last edge that showed a record, and so works.

    def close(self) -> None:
        for post in self._posts:
            post.close()

    def watch(self, main: ssl.SSLSocket, position: int, seconds: float) -> None:
        """Return once main has input. Raise TimeoutError if that takes so long, or a record is overdue."""
        until = time.monotonic() + seconds
        while not main.pending():
            if (now := time.monotonic()) >= until:
                raise TimeoutError("no answer in time")
            with selectors.DefaultSelector() as selector:
                selector.register(main, selectors.EVENT_READ)
                due = min(post.register(selector) for post in self._posts)
                ready = [key.data for key, _ in selector.select(min(until, due) - now)]
            if None in ready:
                return
            for post in self._posts:
                try:
                    if post.step(time.monotonic(), ready=post in ready) > position:
                        until, self.witness = min(until, time.monotonic() + _OVERDUE), post.edge
                except (OSError, EdgeError, wire.ProtocolError):
                    self._spare.append(post.edge)
                    post.move(self._spare.pop(0))


class _Post:
    """One of a lookout's connections."""

    def __init__(
        self, edge: tuple[str, int], context: ssl.SSLContext, wait: float, ask: Callable[[float], bytes]
    ) -> None:
        self.edge, self._context, self._wait, self._ask = edge, context, wait, ask
        self._connection: Connection | None = None
        self._resume = time.monotonic() + _DELAY
        self._due = math.inf  # Of the greeting or the answer that it awaits.
        self._pause = 0.1

    def close(self) -> None:
        if self._connection:
            self._connection.socket.close()
        self._connection, self._due = None, math.inf

    def move(self, edge: tuple[str, int]) -> None:
        self.close()
        self.edge, self._resume = edge, time.monotonic() + random.uniform(self._pause / 2, self._pause)
        self._pause = min(2 * self._pause, self._wait / 8, _LONGEST_PAUSE)

    def register(self, selector: selectors.BaseSelector) -> float:
        """Have its socket watched, and return when it is next due."""
        if c := self._connection:
            selector.register(c.socket, c.awaited or selectors.EVENT_READ, self)
        return self._resume if self._due == math.inf else self._due

    def step(self, now: float, *, ready: bool) -> int:
        """Do what is due, and return the commit number of any record that has come."""
        seen, connection = 0, self._connection
        if connection and ready and connection.awaited:
            if connection.advance():
                self._due = math.inf
        elif connection and ready:
            for frame in connection.receive():
                if isinstance(frame, wire.Delivery):
                    seen, self._due, self._resume, self._pause = frame.first, math.inf, now + _REST, 0.1
        if now >= self._due:
            raise TimeoutError
        if self._due == math.inf and now >= self._resume:
            if connection is None:
                self._connection, self._due = Connection(self.edge, self._context), now + _PATIENCE
            else:
                wait = self._wait * random.uniform(7 / 8, 1)
                connection.outgoing.append(memoryview(self._ask(wait)))
                connection.flush()
                self._due = now + wait + _PATIENCE
        return seen
