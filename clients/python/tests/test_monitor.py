"""An exception from a signal handler can land between any two steps of the main thread's Python code."""

import contextlib
import itertools
import math
import sys
import threading
import unittest
from collections.abc import Callable
from typing import Any

from harrowgate.monitor import Monitor


def interrupt(step: int, work: Callable[[], None]) -> bool:
    """Raise KeyboardInterrupt at one of the lines that work runs in threading. Tell whether there was one."""
    steps = itertools.count()

    def trace(frame: Any, event: str, _: Any) -> Any:
        if event == "line" and frame.f_code.co_filename == threading.__file__ and next(steps) == step:
            raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        with contextlib.suppress(KeyboardInterrupt):
            work()
            return False
        return True
    finally:
        sys.settrace(None)


class MonitorTest(unittest.TestCase):
    def test_an_interrupt_leaves_it_unlocked_and_is_not_turned_into_another_error(self) -> None:
        monitor = Monitor()

        def work() -> None:
            with monitor:
                monitor.wait_for(lambda: False, 0)
                monitor.notify_all()

        for step in itertools.count():
            interrupted = interrupt(step, work)
            self.assertRaises(RuntimeError, monitor.release)
            if not interrupted:
                break
        self.assertGreater(step, 10)

    def test_a_timeout_may_be_infinite(self) -> None:
        monitor = Monitor()

        def notify() -> None:
            with monitor:
                monitor.notify_all()

        with monitor:
            threading.Thread(target=notify).start()
            self.assertTrue(monitor.wait(math.inf))
