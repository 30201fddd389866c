"""A lock and condition that an exception from a signal handler, such as Ctrl-C's, cannot leave locked."""

import operator
import threading
from typing import Any


class Monitor(threading.Condition):
    """A Condition whose `with` runs no Python code, since an exception can land at any line of that."""

    __enter__: Any = property(operator.attrgetter("_lock.__enter__"))
    __exit__: Any = property(operator.attrgetter("_lock.__exit__"))

    def wait(self, timeout: float | None = None) -> bool:
        """Wait as a Condition does, for any time, and hold the lock again however the wait ends."""
        try:
            return super().wait(timeout and min(timeout, threading.TIMEOUT_MAX))
        except BaseException:
            if not self._is_owned():  # type: ignore[attr-defined]
                self.acquire()
            raise
