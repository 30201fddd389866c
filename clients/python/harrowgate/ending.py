"""Puts off the end of the process by SIGTERM or SIGHUP, where the program has no handler for them.

Python runs a handler only in the main thread, and only when that next runs Python code, which may be
never. So a thread of ours also hears of each signal, and acts on it. It hears through faulthandler,
which writes to a pipe from the signal itself, and which any handler of the program's displaces.
"""

import _thread
import ctypes
import faulthandler
import os
import signal
import threading
from collections.abc import Callable
from types import FrameType

SIGNALS: list[int] = [signal.SIGTERM, signal.SIGHUP] if os.name == "posix" else []  # Windows sends neither.

# Unlike signal.signal it works in any thread, and leaves Python's own note of the handler as it is.
_swap_action = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)(
    ("PyOS_setsig", ctypes.pythonapi)
)


class Ending:
    """Calls last_words with a signal's name, and then lets the signal end the process."""

    def __init__(self, last_words: Callable[[str], object]) -> None:
        self._last_words = last_words
        self._bells: dict[int, int] = {}  # By signal, the pipe that faulthandler writes to.
        self._parked: dict[int, int] = {}  # By signal, the actions that a fork has put aside.

    def catch(self) -> None:
        """Begin to catch the signals. Another thread than the main one can only undo park."""
        for number in self._caught():
            if action := self._parked.pop(number, None):
                _swap_action(number, action)
                self._start_listening(number)
        if threading.current_thread() is not threading.main_thread():
            return
        for number in SIGNALS:
            if signal.getsignal(number) == signal.SIG_DFL:
                self._stop_listening(number)
                signal.signal(number, self._on_signal)
                self._start_listening(number)

    def release(self) -> None:
        """Put everything back as it was, if this is the main thread."""
        if threading.current_thread() is threading.main_thread():
            for number in SIGNALS:
                self._stop_listening(number)
            for number in self._caught():
                signal.signal(number, signal.SIG_DFL)

    def park(self) -> None:
        """In the child of a fork, let the signals act at once until it has a client of its own."""
        for number in SIGNALS:
            self._stop_listening(number)
        for number in self._caught():
            if action := _swap_action(number, None):
                self._parked[number] = action

    def _caught(self) -> list[int]:
        return [number for number in SIGNALS if signal.getsignal(number) == self._on_signal]

    def _start_listening(self, number: int) -> None:
        ear, self._bells[number] = os.pipe()
        os.set_blocking(self._bells[number], False)
        faulthandler.register(number, self._bells[number], all_threads=False, chain=True)
        # A threading.Thread would hold up programs that wait until no other thread is listed.
        # It must not take a signal: faulthandler says nothing in a thread that has yet to enter Python.
        before = signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
        try:
            _thread.start_new_thread(self._listen, (number, ear))
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, before)

    def _stop_listening(self, number: int) -> None:
        if (bell := self._bells.pop(number, None)) is not None:
            faulthandler.unregister(number)
            os.close(bell)
            if (action := signal.getsignal(number)) in (signal.SIG_DFL, signal.SIG_IGN):
                signal.signal(number, action)  # The program has set it since, and unregister undid that.

    def _listen(self, number: int, ear: int) -> None:
        while os.read(ear, 65_536):
            self._on_signal(number, None)
        os.close(ear)

    def _on_signal(self, number: int, _: FrameType | None) -> None:
        """Stand in for the default action, which ends the process at once. A second signal still does."""
        if number not in self._caught():
            return  # The program has a handler of its own, which may be calling this one.
        for each in self._caught():
            _swap_action(each, None)
        try:
            self._last_words(signal.Signals(number).name)
        finally:
            _swap_action(number, None)  # faulthandler puts itself back after it has passed the signal on.
            os.kill(os.getpid(), number)
            os._exit(128 + number)  # The first process of a container is not ended by the default action.
