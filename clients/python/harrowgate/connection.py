"""One mutual-TLS connection to an edge."""

import contextlib
import errno
import os
import random
import selectors
import socket
import ssl
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from pathlib import Path
from typing import Any

from . import names, wire
from .expiry import Context, ExpiredError
from .renewal import Renewer
from .succession import ReplacedError, Succession

_SERVER_NAME = "edge.harrowgate"
_CHUNK = 65_536
# This TCP segment fits a packet of 1,280 bytes. Some paths drop larger ones without telling the sender.
_SEGMENT = 1280 - 40 - 20
# The kernel repeats an unanswered connect at waits that double. A new dial finds a returned edge sooner.
_CONNECT_REPEATS = 3
# While a name has other addresses, one gets this long for its handshake, doubled after slow dials.
HASTY_SECONDS = 3.0

# By name: how often it has been dialled, from a random start. Each dial begins at its next address.
_turns: dict[tuple[str, int], int] = {}


class PortalError(OSError):
    """Something that is no edge has answered, such as a carrier's portal."""


class WaitedError(TimeoutError):
    """The edge has kept the connection waiting for the cluster."""


class EdgeError(Exception):
    """The edge sent an Error frame, and is closing the connection."""

    def __init__(self, frame: wire.Error) -> None:
        super().__init__(f"error {frame.code}, {frame.text!r}")
        self.code = frame.code


class Credential(Context):
    """A credential as it was loaded. Its renewer has the newest edition."""

    renewer: Renewer


def load_credential(path: str | os.PathLike[str]) -> Credential:
    credential = Credential.load(Path(path))
    credential.renewer = Renewer(credential)
    return credential


def parse_address(edge: str) -> tuple[str, int]:
    host, _, port = edge.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65_536:
        raise ValueError(f"the edge {edge!r} is not host:port")
    return host.strip("[]"), int(port)


class Connection:
    """It never blocks. Call advance whenever socket is ready for awaited, until it is greeted."""

    socket: socket.socket
    greeting: wire.Greeting

    def __init__(self, address: tuple[str, int], context: ssl.SSLContext) -> None:
        self._incoming = bytearray()
        self.outgoing: deque[memoryview] = deque()
        self.looking_up = False  # It waits for a name server.
        self.opened = False  # The handshake is over, and the greeting is due.
        self.has_alternatives = False  # The name has other addresses.
        self.wait_reason: str | None = None  # The edge's, if it keeps the connection waiting.
        self._renewer = context.renewer if isinstance(context, Credential) else None
        if self._renewer:
            self._renewer.reread()  # Or the old certificate would be taken for a copy on another host.
            context = self._renewer.context
        self._succession = context.succession if isinstance(context, Context) else Succession()
        self._cluster = ""  # The edge's, once its certificate has been seen.
        self._steps = self._dial(address, context)
        self.awaited = next(self._steps)  # The selector event that advance waits for, or 0 once greeted.

    def advance(self) -> bool:
        """Go on with the dial, without waiting, and tell whether it is greeted. It may replace socket."""
        self.awaited = next(self._steps, 0)
        return not self.awaited

    def _dial(self, address: tuple[str, int], context: ssl.SSLContext) -> Generator[int, None, None]:
        places = yield from self._look_up(address)
        places.sort(key=str)
        turn = _turns[address] = _turns.get(address, random.getrandbits(16)) + 1
        turn %= max(len(places), 1)
        places, self.has_alternatives = places[turn:] + places[:turn], len(places) > 1
        yield from self._connect(places)
        try:
            secure = yield from self._shake(context)
        except ssl.SSLCertVerificationError as error:
            if self._renewer and self._renewer.reread():
                raise OSError("another program has renewed the credential meanwhile") from error
            self.socket.close()
            yield from self._connect(places)
            if not (yield from self._is_edge()):
                raise PortalError(f"something that is no edge has answered: {error}") from error
            raise
        self.opened = True
        if isinstance(context, Context):
            try:
                edge = context.check_edge(secure)
            except ExpiredError:
                if self._renewer:
                    self._renewer.doubt_clock(address)
                raise
            if self._renewer:
                self._renewer.meet(address, edge)
        self._cluster = self._succession.meet(secure)
        while not isinstance(frame := next(self.receive(), None), wire.Greeting):
            if isinstance(frame, wire.Wait):
                self.wait_reason = frame.reason
            elif frame is None:
                yield selectors.EVENT_READ
            else:
                raise wire.ProtocolError("a first frame that is not a greeting")
        if statement := self._succession.statements.get(self._cluster):
            with contextlib.suppress(OSError):  # Nothing is unread, so closing does not reset the connection.
                secure.send(wire.replaced(statement))
            raise ReplacedError
        self.greeting, self.wait_reason = frame, None

    def _look_up(self, address: tuple[str, int]) -> Generator[int, None, list[Any]]:
        """Wait for a look-up through the selector, since a name server may be silent for long."""
        if (places := names.at_hand(address)) is not None:
            return places
        self.socket, bell = socket.socketpair()
        outcome: list[list[Any] | Exception] = []

        def work() -> None:
            try:
                outcome.append(names.look_up(address))
            except (OSError, UnicodeError) as error:
                outcome.append(error)
            with bell, contextlib.suppress(OSError):  # The dial may have been given up.
                bell.shutdown(socket.SHUT_WR)

        names.in_background(work)
        self.looking_up = True
        yield selectors.EVENT_READ
        self.looking_up = False
        self.socket.close()
        if isinstance(outcome[0], Exception):
            raise outcome[0]
        return outcome[0]

    def _shake(self, context: ssl.SSLContext) -> Generator[int, None, ssl.SSLSocket]:
        self.socket = secure = context.wrap_socket(
            self.socket, server_hostname=_SERVER_NAME, do_handshake_on_connect=False
        )
        while True:
            try:
                secure.do_handshake()
                return secure
            except ssl.SSLWantReadError:
                yield selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                yield selectors.EVENT_WRITE

    def _is_edge(self) -> Generator[int, None, bool]:
        """Tell another cluster's edge from a portal. Nothing is shown to the peer, or believed of it."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols(wire.PROTOCOLS)
        try:
            secure = yield from self._shake(context)
        except OSError:
            return False
        return secure.selected_alpn_protocol() in wire.PROTOCOLS

    def _connect(self, places: Sequence[Any]) -> Generator[int, None, None]:
        failure = OSError("the name has no address")
        for family, kind, protocol, _, place in places:
            try:
                self.socket = socket.socket(family, kind, protocol)
            except OSError as error:
                failure = error
                continue
            self.socket.setblocking(False)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with contextlib.suppress(OSError, AttributeError):  # Not every system has these.
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SEGMENT)
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, _CONNECT_REPEATS)
            if (code := self.socket.connect_ex(place)) in (0, errno.EINPROGRESS, errno.EWOULDBLOCK):
                yield selectors.EVENT_WRITE
                if not (code := self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    return
            self.socket.close()
            failure = OSError(code, os.strerror(code))
        raise failure

    def receive(self) -> Iterator[wire.Frame]:
        """Yield the frames that have arrived."""
        while True:
            while frame := wire.take_frame(self._incoming):
                if isinstance(frame, wire.Error):
                    raise EdgeError(frame)
                yield frame
            try:
                data = self.socket.recv(_CHUNK)
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                return
            if not data:
                raise ConnectionError("the edge closed the connection")
            self._incoming += data

    def flush(self) -> None:
        """Send as much of outgoing as the socket takes."""
        if self._renewer:
            self._renewer.tend()
        if self._cluster in self._succession.statements:
            raise ReplacedError
        while self.outgoing:
            try:
                sent = self.socket.send(self.outgoing[0])
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                return
            if rest := self.outgoing.popleft()[sent:]:
                self.outgoing.appendleft(rest)
