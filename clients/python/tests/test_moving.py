"""When a consumer leaves an edge that is slow or silent, with a clock that only its own waits advance."""

import math
import ssl
import unittest
from collections.abc import Callable
from typing import Any
from unittest import mock

from harrowgate import readlink, wire
from harrowgate.groups import Told

_PONG, _KIND = 6, 11
_QUICK = 50e6  # Bytes a second.


class Edges:
    """Stands for the connections, selector and clock of one ReadLink."""

    def __init__(self, test: unittest.TestCase, count: int = 3, role: str = "consumer") -> None:
        self.now, self.dials, self.size = 0.0, 0, 0
        self.rate: Callable[[int], float] = lambda _: _QUICK  # By the number of the dial.
        self.handshake = self.delay = 0.1  # Until the greeting, and until an answer's first byte.
        self.pongs = True
        self._unsent, self._arrived, self._due = b"", b"", math.inf
        test.enterContext(mock.patch.object(readlink, "time", monotonic=lambda: self.now))
        test.enterContext(mock.patch.object(readlink, "Connection", self._dial))
        test.enterContext(mock.patch.object(readlink, "_log"))
        test.enterContext(mock.patch.object(readlink.ReadLink, "_race", return_value=None))
        test.enterContext(mock.patch("selectors.DefaultSelector"))().__enter__().select = self._select
        context = mock.Mock(**{"own.rights": (f"/v1/{role}", {})})
        self.link = readlink.ReadLink(
            [("edge", i) for i in range(count)],
            context,
            cluster="",
            pinned=False,
            choice=None,
            told=mock.Mock(spec=Told),
            keep_alive=2,
            lookout_frame=lambda _: b"",
        )
        test.enterContext(mock.patch.object(self.link._interrupted, "wait"))

    def _dial(self, *_: object) -> Any:
        self.dials += 1
        self._unsent, self._arrived, self._due = b"", b"", self.now + self.handshake
        connection = mock.Mock(awaited=1, wait_reason=None, looking_up=False, has_alternatives=False)
        connection.outgoing, connection.greeting.cluster = [], b"c"
        connection.socket = mock.Mock(spec=ssl.SSLSocket, pending=lambda: 0, recv=self._recv)
        connection.advance = lambda: setattr(connection, "awaited", 0)

        def flush() -> None:
            if connection.outgoing == [wire.ping(0)]:
                connection.outgoing.clear()
                self._arrived += readlink.frame_of(_PONG, bytes(16)) if self.pongs else b""
            elif connection.outgoing:
                connection.outgoing.clear()
                self._unsent, self._due = readlink.frame_of(_KIND, bytes(self.size)), self.now + self.delay

        connection.flush = flush
        return connection

    def _select(self, seconds: float) -> list[int]:
        if self._arrived:
            return [1]
        if self._due > (until := self.now + max(seconds, 0)):
            self.now = until
            return []
        self.now, step = max(self.now, self._due), int(self.rate(self.dials) / 20)
        self._arrived, self._unsent, self._due = self._unsent[:step], self._unsent[step:], self._due + 0.05
        return [1]

    def _recv(self, size: int) -> bytes:
        if not self._arrived:
            raise ssl.SSLWantReadError
        data, self._arrived = self._arrived[:size], self._arrived[size:]
        return data

    def fetch(self, size: int = 8, timeout: float = 3600) -> float:
        """Return how long an answer of this size took."""
        self.size, began = size, self.now
        question = readlink.Question(1, bytes(8), _KIND, b"")
        self.link.insist(lambda _: self.link.ask(question), self.now + timeout)
        return self.now - began


class MovingTest(unittest.TestCase):
    def test_it_leaves_an_edge_whose_answers_trickle_in(self) -> None:
        edges = Edges(self)
        edges.rate = lambda dial: 2000 if dial == 1 else _QUICK
        self.assertLess(edges.fetch(100_000), 1.5)
        self.assertEqual(edges.dials, 2)

    def test_short_answers_add_up_while_it_is_behind(self) -> None:
        for catches_up in (False, True):
            edges = Edges(self)
            edges.rate = lambda dial: 2000 if dial == 1 else _QUICK
            for _ in range(10):
                edges.fetch(800)
                if catches_up:
                    edges.link.trickle.clear()
            self.assertEqual(edges.dials, 1 if catches_up else 2)

    def test_it_seldom_moves_if_no_move_can_help(self) -> None:
        for count, role, rate, moves in (
            (3, "consumer", 20_000, 15),
            (3, "gateway", 20_000, 0),
            (1, "consumer", 20_000, 0),
        ):
            edges = Edges(self, count, role)
            edges.rate = mock.Mock(return_value=rate)
            for _ in range(12):  # Ten minutes' worth.
                edges.fetch(1_000_000)
            self.assertLessEqual(edges.dials - 1, moves)
            self.assertLess(edges.now, 630)

    def test_a_full_wide_link_a_late_answer_and_a_slow_caller_move_nobody(self) -> None:
        edges = Edges(self)
        edges.rate, edges.delay = lambda _: 2e6, 3
        for _ in range(20):
            edges.fetch(1_000_000)
        edges.delay = 0
        self.assertRaises(TimeoutError, edges.fetch, 1_000_000, 0.07)
        edges.now += 60
        edges.fetch(1_000_000)
        self.assertEqual(edges.dials, 1)

    def stay_at_a_frozen_edge(self, edges: Edges) -> float:
        edges.delay, dials, began = math.inf, edges.dials, edges.now
        while edges.dials == dials:
            self.assertRaises(TimeoutError, edges.fetch, timeout=0.5)
        return edges.now - began

    def test_one_quick_answer_ends_the_patience_of_an_outage(self) -> None:
        edges = Edges(self)
        edges.delay = math.inf
        self.assertRaises(TimeoutError, edges.fetch, timeout=600)
        edges.delay = 0.1
        edges.fetch()
        self.assertLess(self.stay_at_a_frozen_edge(edges), 7)

    def test_a_quick_greeting_ends_that_of_silent_dials(self) -> None:
        edges = Edges(self)
        edges.handshake = math.inf
        self.assertRaises(TimeoutError, edges.fetch, timeout=600)
        self.assertLess(self.stay_at_a_frozen_edge(edges), 42)
        edges.handshake = 0.1
        self.stay_at_a_frozen_edge(edges)
        self.assertLess(self.stay_at_a_frozen_edge(edges), 7)

    def test_slow_answers_get_through_beside_quick_handshakes(self) -> None:
        edges = Edges(self)
        edges.delay = 30
        edges.fetch()
        self.assertAlmostEqual(edges.fetch(), 30, delta=1)

    def test_after_an_outage_it_soon_leaves_an_edge_that_greets_and_freezes(self) -> None:
        edges = Edges(self)
        edges.delay = math.inf
        self.assertRaises(TimeoutError, edges.fetch, timeout=600)
        self.assertLess(edges.dials, 12)
        edges.pongs = False
        self.assertLess(self.stay_at_a_frozen_edge(edges), 7)
