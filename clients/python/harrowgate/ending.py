"""Puts off the end of the process by SIGTERM or SIGHUP, where the program has no handler for them.

Python runs a handler only in the main thread, and only when that next runs Python code, which may be
never. So a thread of ours also hears of each signal, through the wake-up descriptor, and acts on it.
"""

import _thread
import ctypes
import os
import signal
import socket
import threading
from collections.abc import Callable
from types import FrameType

SIGNALS = [getattr(signal, name) for name in ("SIGTERM", "SIGHUP") if hasattr(signal, name)]

# Unlike signal.signal it works in any thread, and leaves Python's own note of the handler as it is.
_swap_action = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)(
    ("PyOS_setsig", ctypes.pythonapi)
)


class Ending:
    """Calls last_words with a signal's name, and then lets the signal end the process."""

    def __init__(self, last_words: Callable[[str], object]) -> None:
        self._last_words = last_words
        self._bell: socket.socket | None = None  # The wake-up descriptor, while it is ours.
        self._parked: dict[int, int] = {}  # By signal, the actions that a fork has put aside.

    def catch(self) -> None:
        """Begin to catch the signals. Another thread than the main one can only undo park."""
        for number in self._caught():
            if action := self._parked.pop(number, None):
                _swap_action(number, action)
        if threading.current_thread() is not threading.main_thread():
            return
        for number in SIGNALS:
            if signal.getsignal(number) == signal.SIG_DFL:
                signal.signal(number, self._on_signal)
        if self._caught() and not self._bell:
            self._start_listening()

    def release(self) -> None:
        """Put everything back as it was, if this is the main thread."""
        if threading.current_thread() is threading.main_thread():
            for number in self._caught():
                signal.signal(number, signal.SIG_DFL)
            self._stop_listening()

    def park(self) -> None:
        """In the child of a fork, let the signals act at once until it has a client of its own."""
        self._stop_listening()
        for number in self._caught():
            if action := _swap_action(number, None):
                self._parked[number] = action

    def _caught(self) -> list[int]:
        return [number for number in SIGNALS if signal.getsignal(number) == self._on_signal]

    def _start_listening(self) -> None:
        self._bell, ear = socket.socketpair()
        self._bell.setblocking(False)
        ear.settimeout(None)
        if (other := signal.set_wakeup_fd(self._bell.fileno(), warn_on_full_buffer=False)) != -1:
            signal.set_wakeup_fd(other)  # It is an event loop's, which wakes the main thread.
        # A threading.Thread would hold up programs that wait until no other thread is listed.
        _thread.start_new_thread(self._listen, (ear.detach(),))

    def _stop_listening(self) -> None:
        if bell := self._bell:
            if (other := signal.set_wakeup_fd(-1)) != bell.fileno():
                signal.set_wakeup_fd(other)
            self._bell = None
            bell.close()

    def _listen(self, descriptor: int) -> None:
        with socket.socket(fileno=descriptor) as ear:
            ear.settimeout(None)
            while heard := ear.recv(1):
                self._on_signal(heard[0], None)

    def _on_signal(self, number: int, _: FrameType | None) -> None:
        """Stand in for the default action, which ends the process at once. A second signal still does."""
        if number not in self._caught():
            return  # The program has a handler of its own, which may be calling this one.
        for each in self._caught():
            _swap_action(each, None)
        try:
            self._last_words(signal.Signals(number).name)
        finally:
            os.kill(os.getpid(), number)
            os._exit(128 + number)  # The first process of a container is not ended by the default action.
