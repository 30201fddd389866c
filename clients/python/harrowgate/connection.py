"""One mutual-TLS connection to an edge."""

import os
import re
import socket
import ssl
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path

from . import wire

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
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    try:
        context.load_cert_chain(path)
        context.load_verify_locations(cadata=certificates[1].decode("ascii"))
    except ssl.SSLError as error:
        raise ValueError(f"{path} has a missing or damaged key or certificate: {error}") from error
    return context


def parse_address(edge: str) -> tuple[str, int]:
    host, _, port = edge.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65_536:
        raise ValueError(f"the edge {edge!r} is not host:port")
    return host.strip("[]"), int(port)


class Connection:
    """Blocks until it is greeted, and never after that."""

    def __init__(self, address: tuple[str, int], context: ssl.SSLContext, timeout: float) -> None:
        self._incoming = bytearray()
        self.outgoing: deque[memoryview] = deque()
        started = time.monotonic()
        with socket.create_connection(address, timeout) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket = context.wrap_socket(plain, server_hostname=_SERVER_NAME)
        try:
            greeting = next(self.receive())
            if not isinstance(greeting, wire.Greeting):
                raise wire.ProtocolError("a first frame that is not a greeting")
        except BaseException:
            self.socket.close()
            raise
        self.greeting = greeting
        self.round_trip = (time.monotonic() - started) / 3
        self.socket.setblocking(False)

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
