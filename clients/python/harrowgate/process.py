"""Sees submitted writes through what happens to a process: an exit without close, a signal to end, a fork."""

import atexit
import contextlib
import os
import signal
import sys
import threading
import time
from typing import Any

from .driver import Driver
from .ending import SIGNALS, Ending

EXIT_SECONDS = 30.0
SIGNAL_SECONDS = 5.0  # Supervisors commonly allow ten before they kill.
_LOST_STATUS = 120

_drivers: set[Driver] = set()  # Those that may have a write to finish or a failure to report.
_locked: list[Driver] = []  # While a fork is under way.
_masks: list[Any] = []  # Likewise: the signals that were blocked before.
_forking = threading.RLock()
_exiting = False
_failed = 0  # The id of the process, once its exit status must say that writes were lost.
_ending = Ending(lambda name: _finish(list(_drivers), SIGNAL_SECONDS, f"the program got {name}"))


def watch(driver: Driver) -> None:
    """Look after a driver until it is forgotten."""
    _drivers.difference_update([d for d in list(_drivers) if d.stopped and d.publisher.unreported <= 0])
    _drivers.add(driver)
    _ending.catch()
    if util := sys.modules.get("multiprocessing.util"):
        _watch_worker(util)


def forget(driver: Driver) -> None:
    _drivers.discard(driver)
    if not _drivers:
        _ending.release()


def finish_if_exiting(driver: Driver) -> None:
    """Finish a write that comes too late for the exit hooks, as one from another hook or a thread may."""
    if _is_exiting():
        _finish([driver], EXIT_SECONDS, "the program ended")


def report(failures: str) -> None:
    """Tell of writes that failed unnoticed: on standard error now, and later by the exit status."""
    global _failed
    with contextlib.suppress(OSError):
        os.write(2, f"harrowgate: {failures}\n".encode(errors="replace"))
    _failed = os.getpid()
    if _is_exiting():
        _fail_exit()


def _is_exiting() -> bool:
    util = sys.modules.get("multiprocessing.util")
    return _exiting or bool(util and util.is_exiting())


def _finish(drivers: list[Driver], seconds: float, cause: str) -> None:
    """Wait for the writes, and report any that failed. Ctrl-C ends the wait."""
    until = time.monotonic() + seconds
    with contextlib.suppress(KeyboardInterrupt):
        for driver in drivers:
            with driver.changed:
                driver.drain(max(until - time.monotonic(), 0))
    for driver in drivers:
        with driver.changed:
            if len(driver.publisher):
                driver.stop(driver.explain(cause))
            if failures := driver.take_failures():
                report(failures)


def _on_exit() -> None:
    global _exiting
    _exiting = True
    _finish(list(_drivers), EXIT_SECONDS, "the program ended")
    if _failed == os.getpid():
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
    """Make the exit status non-zero, and let the other hooks and threads finish.

    SystemExit has no effect in a hook. A worker of multiprocessing ends by os._exit, with no last flush.
    """
    if not isinstance(sys.stderr, _Unflushed):
        sys.stderr = _Unflushed(sys.stderr)
        exit_now = os._exit
        os._exit = lambda status: exit_now(status or (_LOST_STATUS if _failed == os.getpid() else 0))


_worker_watched = 0  # The id of the process in which _watch_worker has done its work.


def _watch_worker(util: Any) -> None:
    """A worker of multiprocessing runs its own exit hooks, and not those of atexit."""
    global _worker_watched
    if _worker_watched == os.getpid():
        return
    _worker_watched = os.getpid()

    def hook(_: object = None) -> None:
        if sys.modules["multiprocessing"].parent_process():
            util.Finalize(None, _on_exit, exitpriority=-1000)

    hook()
    util.register_after_fork(_ending, hook)  # A worker that is still importing its module starts them afresh.


def _before_fork() -> None:
    """Keep from the child a publisher that is half way through a change, and the parent's signal handling."""
    _forking.acquire()
    for driver in list(_drivers):
        driver.changed.acquire()
        _locked.append(driver)
    _masks.append(signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS))


def _unblock() -> None:
    if _masks:
        signal.pthread_sigmask(signal.SIG_SETMASK, _masks.pop())


def _in_parent() -> None:
    _unblock()
    while _locked:
        _locked.pop().changed.release()
    _forking.release()


def _in_child() -> None:
    global _forking
    _forking = threading.RLock()
    _locked.clear()
    while _drivers:
        _drivers.pop().forked()
    _ending.park()
    _unblock()


atexit.register(_on_exit)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)
