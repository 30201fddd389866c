"""Host names' addresses, which are kept so that a dial does not depend on a name server."""

import contextlib
import ipaddress
import socket
import threading
import time
from collections.abc import Callable
from typing import Any

# The least time between the end of one look-up of a name and the start of the next.
REST_SECONDS = 2.0
# How long after a look-up's start a dial waits for it, if the name has addresses already.
_GRACE_SECONDS = 0.2
# The name that was needed longest ago makes room for one more.
_MAX_NAMES = 1024

_Address = tuple[str, int]


class _Name:
    """A name's last addresses, and its latest look-up."""

    def __init__(self) -> None:
        self.places: list[Any] = []
        self.failure: Exception = socket.gaierror("the name has no address")
        self.began, self.ended = 0.0, float("-inf")
        self.thread: threading.Thread | None = None

    def ask(self, address: _Address) -> None:
        try:
            self.places = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            self.failure = error
        self.ended = time.monotonic()


_lock = threading.Lock()
_names: dict[_Address, _Name] = {}


def in_background(work: Callable[[], None]) -> threading.Thread | None:
    """Run work on a thread of its own, and return that."""
    thread = threading.Thread(target=work, name="harrowgate lookup", daemon=True)
    try:
        thread.start()
    except RuntimeError:  # Python 3.12 starts no thread once the program is ending.
        work()
        return None
    return thread


def at_hand(address: _Address) -> list[Any] | None:
    """Return getaddrinfo's answer if the host is an address, and so needs no name server."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(address[0])
        return socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
    return None


def look_up(address: _Address) -> list[Any]:
    """Return getaddrinfo's answer, or its last one if the name server fails or is slow."""
    with _lock:
        name = _names[address] = _names.pop(address, _Name())
        if len(_names) > _MAX_NAMES:
            del _names[next(iter(_names))]
        if not (name.thread and name.thread.is_alive()) and time.monotonic() - name.ended >= REST_SECONDS:
            name.began = time.monotonic()
            name.thread = in_background(lambda: name.ask(address))
        thread, began = name.thread, name.began
    if thread:
        thread.join(max(began + _GRACE_SECONDS - time.monotonic(), 0) if name.places else None)
    if not name.places:
        raise name.failure.with_traceback(None)
    return list(name.places)


def connect(address: _Address, timeout: float) -> socket.socket:
    """Do as socket.create_connection does, with the addresses of look_up."""
    *others, last = (place[:2] for *_, place in at_hand(address) or look_up(address))
    for place in others:
        with contextlib.suppress(OSError):
            return socket.create_connection(place, timeout)
    return socket.create_connection(last, timeout)
