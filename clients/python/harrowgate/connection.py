"""One mutual-TLS connection to an edge."""

import errno
import os
import random
import re
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Generator, Iterator
from pathlib import Path

from . import wire
from .expiry import Context

_SERVER_NAME = "edge.harrowgate"
_CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----.+?-----END CERTIFICATE-----", re.DOTALL)
_CHUNK = 65_536


class EdgeError(Exception):
    """The edge sent an Error frame, and is closing the connection."""

    def __init__(self, frame: wire.Error) -> None:
        super().__init__(f"error {frame.code}, {frame.text!r}")
        self.code = frame.code


def load_credential(path: str | os.PathLike[str]) -> ssl.SSLContext:
    """Make a context that presents the credential and trusts only its authority."""
    certificates = _CERTIFICATE.findall(Path(path).read_bytes())
    if len(certificates) != 2:
        raise ValueError(f"{path} is not a credential: it must hold a certificate, a key and an authority")
    context = Context(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols([wire.PROTOCOL])
    try:
        context.load_cert_chain(path)
        context.load_verify_locations(cadata=certificates[1].decode("ascii"))
        context.take_dates(ssl.PEM_cert_to_DER_cert(certificates[0].decode("ascii")))
    except ssl.SSLError as error:
        raise ValueError(f"{path} has a missing or damaged key or certificate: {error}") from error
    return context


def parse_address(edge: str) -> tuple[str, int]:
    host, _, port = edge.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65_536:
        raise ValueError(f"the edge {edge!r} is not host:port")
    return host.strip("[]"), int(port)


class Connection:
    """Given a timeout, it blocks until it is greeted; given None, call advance. It never blocks later."""

    socket: socket.socket
    greeting: wire.Greeting

    def __init__(self, address: tuple[str, int], context: ssl.SSLContext, timeout: float | None) -> None:
        self._incoming = bytearray()
        self.outgoing: deque[memoryview] = deque()
        self.opened = False  # The handshake is over, and the greeting is due.
        self._steps = self._dial(address, context)
        self.awaited = next(self._steps)  # The selector event that advance waits for, or 0 once greeted.
        if timeout is not None:
            self._block(time.monotonic() + timeout)

    def advance(self) -> bool:
        """Go on with the dial, without waiting, and tell whether it is greeted. It may replace socket."""
        self.awaited = next(self._steps, 0)
        return not self.awaited

    def _block(self, until: float) -> None:
        try:
            while self.awaited:
                with selectors.DefaultSelector() as selector:
                    selector.register(self.socket, self.awaited)
                    if not selector.select(until - time.monotonic()):
                        raise TimeoutError("no greeting in time")
                self.advance()
        except BaseException:
            self.socket.close()
            raise

    def _dial(self, address: tuple[str, int], context: ssl.SSLContext) -> Generator[int, None, None]:
        yield from self._connect(address)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = secure = context.wrap_socket(
            self.socket, server_hostname=_SERVER_NAME, do_handshake_on_connect=False
        )
        while not self.opened:
            try:
                secure.do_handshake()
                self.opened = True
            except ssl.SSLWantReadError:
                yield selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                yield selectors.EVENT_WRITE
        if isinstance(context, Context):
            context.check_expiry(secure.getpeercert(binary_form=True) or b"")
        while (greeting := next(self.receive(), None)) is None:
            yield selectors.EVENT_READ
        if not isinstance(greeting, wire.Greeting):
            raise wire.ProtocolError("a first frame that is not a greeting")
        self.greeting = greeting

    def _connect(self, address: tuple[str, int]) -> Generator[int, None, None]:
        places = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
        random.shuffle(places)  # One that swallows packets then spoils only some dials.
        failure = OSError("the name has no address")
        for family, kind, protocol, _, place in places:
            try:
                self.socket = socket.socket(family, kind, protocol)
            except OSError as error:
                failure = error
                continue
            self.socket.setblocking(False)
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
        while self.outgoing:
            try:
                sent = self.socket.send(self.outgoing[0])
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                return
            if rest := self.outgoing.popleft()[sent:]:
                self.outgoing.appendleft(rest)
