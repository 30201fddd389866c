"""The choice of edges, on a clock of the test's own."""

import unittest

from harrowgate.route import Router

LATE = 0.2


class RouterTest(unittest.TestCase):
    def setUp(self) -> None:
        """One request has just been sent on a stream."""
        self.router, self.now = Router(["a", "b", "c", "d"], lambda: LATE), 0.0
        self.dialled: list[str] = []
        self.first = self.router.dial(0)
        assert self.first
        self.router.greeted(self.first, 0)
        self.router.update(awaiting=True)
        self.router.sent(100, 0)

    def run_until(self, end: float, good: str = "", *, refuse: bool = False) -> None:
        """The good edges greet and answer pings. The request is repeated, and never answered."""
        router = self.router
        while (now := min(router.deadline(), self.now + 1)) < end:
            self.now = now
            router.expired(now)
            if edge := router.dial(now):
                self.dialled.append(edge)
                if refuse:
                    router.failed(edge, now, after_handshake=True)
                elif edge in good:
                    router.greeted(edge, now)
            if (token := router.ping(now)) and router.edge and router.edge in good:
                router.heard(now, pong=token)
            if router.edge:
                router.sent(100, now)

    def test_an_edge_that_answers_pings_is_kept(self) -> None:
        self.run_until(29, good="abcd")
        self.assertEqual(self.dialled, [])
        self.run_until(61, good="abcd")
        self.assertEqual(len(self.dialled), 1)

    def test_a_silent_edge_is_left_for_the_only_good_one(self) -> None:
        self.run_until(2 * LATE + 0.01)
        self.assertEqual((len(self.dialled), self.router.edge), (1, self.first))
        self.setUp()
        good = next(edge for edge in "abcd" if edge != self.first)
        self.run_until(3, good)
        self.assertEqual(self.router.edge, good)

    def test_an_edge_that_has_failed_is_tried_last(self) -> None:
        assert self.first
        self.router.failed(self.first, 0)
        for now in (10, 20, 30):
            edge = self.router.dial(now)
            assert edge and edge != self.first
            self.router.failed(edge, now)

    def test_edges_that_refuse_to_greet_are_not_stormed(self) -> None:
        self.run_until(120, refuse=True)
        self.assertLess(len(self.dialled), 11)
        self.assertEqual(self.router.edge, self.first)
