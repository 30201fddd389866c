"""Sees submitted writes through what happens to a process: an exit without close, a signal to end, a fork."""

import atexit
import contextlib
import os
import signal
import sys
import threading
import time
from types import FrameType
from typing import Any

from .driver import Driver

EXIT_SECONDS = 30.0
SIGNAL_SECONDS = 5.0  # Supervisors commonly allow ten before they kill.
_ENDING_SIGNALS = [getattr(signal, name) for name in ("SIGTERM", "SIGHUP") if hasattr(signal, name)]

_drivers: set[Driver] = set()  # Those that may have a write to finish or a failure to report.
_locked: list[Driver] = []  # While a fork is under way.
_forking = threading.RLock()
_ending = False


def watch(driver: Driver) -> None:
    """Look after a driver until it is forgotten."""
    _drivers.difference_update([d for d in list(_drivers) if d.stopped and d.publisher.unreported <= 0])
    _drivers.add(driver)
    if threading.current_thread() is threading.main_thread():
        for number in _ENDING_SIGNALS:
            if signal.getsignal(number) == signal.SIG_DFL:
                signal.signal(number, _on_signal)
    if util := sys.modules.get("multiprocessing.util"):
        _watch_worker(util)


def forget(driver: Driver) -> None:
    _drivers.discard(driver)
    if not _drivers and threading.current_thread() is threading.main_thread():
        _restore_signals()


def finish_if_ending(driver: Driver) -> None:
    """Finish a write that comes too late for the exit hook, as one from another hook may."""
    if _ending and _finish([driver], EXIT_SECONDS, "the program ended"):
        _fail_exit()


def _finish(drivers: list[Driver], seconds: float, cause: str) -> bool:
    """Wait for the writes, report any that failed, and tell whether one did. Ctrl-C ends the wait."""
    until, failed = time.monotonic() + seconds, False
    with contextlib.suppress(KeyboardInterrupt):
        for driver in drivers:
            with driver.changed:
                driver.drain(max(until - time.monotonic(), 0))
    for driver in drivers:
        with driver.changed:
            if len(driver.publisher):
                driver.stop(driver.explain(cause))
            if failures := driver.take_failures():
                failed = True
                with contextlib.suppress(OSError):
                    os.write(2, f"harrowgate: {failures}\n".encode(errors="replace"))
    return failed


def _on_exit() -> None:
    global _ending
    _ending = True
    if _finish(list(_drivers), EXIT_SECONDS, "the program ended"):
        _fail_exit()


class _Unflushed:
    """Standard error, whose last flush fails. Python then exits with 120, as for any lost output."""

    def __init__(self, stream: Any) -> None:
        self._stream, self._is_finalizing = stream, sys.is_finalizing

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        if self._stream:
            self._stream.flush()
        if self._is_finalizing():
            raise OSError("writes were lost")


def _fail_exit() -> None:
    """Make the exit status non-zero. SystemExit has no effect in a hook, and os._exit skips the rest."""
    if not isinstance(sys.stderr, _Unflushed):
        sys.stderr = _Unflushed(sys.stderr)


_worker_watched = 0  # The id of the process in which _watch_worker has done its work.


def _watch_worker(util: Any) -> None:
    """A worker of multiprocessing ends by os._exit, after its own hooks and without those of atexit."""
    global _worker_watched
    if _worker_watched != os.getpid() and sys.modules["multiprocessing"].parent_process():
        _worker_watched = os.getpid()
        util.Finalize(None, _on_worker_exit, exitpriority=-1000)


def _on_worker_exit() -> None:
    global _ending
    _ending = True
    if _finish(list(_drivers), EXIT_SECONDS, "the worker ended"):
        raise SystemExit(120)


def _on_signal(number: int, _: FrameType | None) -> None:
    """Stand in for the default action, which ends the process at once. A second signal still does."""
    if signal.getsignal(number) is not _on_signal:
        return  # The program has put its own handler in front, and calls this one from there.
    _restore_signals()
    try:
        _finish(list(_drivers), SIGNAL_SECONDS, f"the program got {signal.Signals(number).name}")
    finally:
        os.kill(os.getpid(), number)


def _restore_signals() -> None:
    for number in _ENDING_SIGNALS:
        if signal.getsignal(number) is _on_signal:
            signal.signal(number, signal.SIG_DFL)


def _before_fork() -> None:
    """Keep the child from getting a copy of a publisher that is half way through a change."""
    _forking.acquire()
    for driver in list(_drivers):
        driver.changed.acquire()
        _locked.append(driver)


def _in_parent() -> None:
    while _locked:
        _locked.pop().changed.release()
    _forking.release()


def _in_child() -> None:
    global _forking
    _forking = threading.RLock()
    _locked.clear()
    while _drivers:
        _drivers.pop().forked()
    _restore_signals()


atexit.register(_on_exit)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)
