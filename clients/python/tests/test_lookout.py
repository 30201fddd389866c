"""The lookout, with a clock that only its own waits advance."""

import itertools
import socket
import ssl
import unittest
from unittest import mock

from harrowgate import lookout


class LookoutTest(unittest.TestCase):
    def test_it_keeps_dialling_an_edge_that_is_down(self) -> None:
        now, dials = 0.0, [0.0]

        def wait(seconds: float) -> list[object]:
            nonlocal now
            now += max(seconds, 0.001)
            return []

        def dial(*_: object) -> None:
            dials.append(now)
            raise ConnectionRefusedError

        main = mock.Mock(spec=socket.socket, pending=lambda: 0)
        with (
            mock.patch.object(lookout, "time", monotonic=lambda: now),
            mock.patch.object(lookout, "selectors") as selectors,
            mock.patch.object(lookout, "Connection", dial),
        ):
            selectors.DefaultSelector().__enter__().select = wait
            watcher = lookout.Lookout([("edge", 1)], ssl.create_default_context(), 210, lambda _: b"")
            self.assertRaises(TimeoutError, watcher.watch, main, 0, 200)
        self.assertLess(max(b - a for a, b in itertools.pairwise([*dials, now])), 10)
