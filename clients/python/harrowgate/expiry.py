"""What depends on the date in a handshake, on a machine whose clock may be wrong by any amount."""

import contextlib
import hashlib
import os
import socket
import ssl
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

from . import wire
from .certificate import Certificate, certificates_in, trusted_by
from .clock import real_time
from .succession import RevokedEdgeError, Succession

_NO_CHECK_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME.


class ExpiredError(OSError):
    """The edge's certificate has expired, or this machine's clock is ahead."""


class Context(ssl.SSLContext):
    """Leaves the dates of an edge's certificate to check_edge, and gives each hello its day's label.

    OpenSSL would judge them by this machine's clock alone, and so lock out a device that starts in 1970.
    """

    path: Path
    source: Path  # What was read: the file at path, or its spare.
    own: Certificate
    authorities: list[bytes]  # In DER.
    succession: Succession
    holder: bytes  # Names this copy of the credential, so that a rotation waits for each copy.
    attested: float | None = None  # The date by the authority's word, less real_time.
    _labelling: threading.Lock

    @classmethod
    def load(cls, path: Path) -> Self:
        """Make a context that presents a credential and trusts only its authorities."""
        try:
            context = cls._read(path)
        except ValueError:
            if not spare_of(path).is_file():
                raise
            context = cls._read(spare_of(path))  # A power cut has torn the file in a renewal.
        context.path, context._labelling, context.succession = path.absolute(), threading.Lock(), Succession()
        context.succession.use_files(path, context.authorities)
        context.holder = _holder_of(path)
        return context

    @classmethod
    def _read(cls, path: Path) -> Self:
        certificates = certificates_in(path.read_bytes())
        if len(certificates) < 2:
            raise ValueError(f"{path} is not a credential: it must hold a certificate, key and authority")
        context = cls(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # A partial chain lets a utility's intermediate be trusted without its root.
        context.verify_flags |= _NO_CHECK_TIME | ssl.VERIFY_X509_PARTIAL_CHAIN
        try:
            context.load_cert_chain(path)
            context.own = Certificate(certificates[0])
            context.authorities = trusted_by(context.own, certificates[1:])
            context.load_verify_locations(cadata=b"".join(context.authorities))
        except (ssl.SSLError, ValueError) as error:
            raise ValueError(f"{path} has a missing or damaged key or certificate: {error}") from error
        context.source = path.resolve()
        return context

    def wrap_socket(self, *args: Any, protocols: Sequence[str] = (), **options: Any) -> ssl.SSLSocket:
        """Offer the label by which a busy edge tells this device from others at its address."""
        day = int(time.time() // 86_400).to_bytes(8, "little", signed=True)
        label = "harrowgate-device/" + hashlib.sha256(self.own.der + day).hexdigest()[:16]
        number = day[1::-1]
        mask = hashlib.sha256(self.own.der + number).digest()
        mark = f"hg-copy/{number.hex()}{int.from_bytes(self.holder[:6]) ^ int.from_bytes(mask[:6]):012x}"
        with self._labelling:  # OpenSSL does not guard the list while it copies it.
            self.set_alpn_protocols([*(protocols or wire.PROTOCOLS), label, mark])
            return super().wrap_socket(*args, **options)

    def check_edge(self, secure: ssl.SSLSocket, by_clock: bool = True) -> Certificate:
        """Return an edge's certificate, or raise ExpiredError. None is ever too new.

        A time at which the client's own is not valid is taken for a wrong one, and its start is used
        instead. If it has in truth expired, the edge refuses it.
        """
        own, edge, now = self.own, Certificate(secure.getpeercert(binary_form=True) or b""), time.time()
        if self.attested is not None:
            now = min(now, self.attested + real_time())
        if (now if by_clock and own.start <= now <= own.end else own.start) > edge.end:
            day = time.strftime("%Y-%m-%d", time.gmtime(edge.end))
            raise ExpiredError(f"its certificate expired on {day}, or this machine's clock is ahead")
        subject: Any = (secure.getpeercert() or {}).get("subject", ())
        name = next((value for part in subject for key, value in part if key == "commonName"), "")
        if edge.issued_ns < own.revoked_edges.get(name, 0):
            raise RevokedEdgeError(name)
        self.succession.check_edge(name, edge)
        return edge


def spare_of(path: Path) -> Path:
    """Name the copy of a renewal that stands beside a file while that is being overwritten."""
    return Path(f"{path.resolve()}.renewal")


def _holder_of(path: Path) -> bytes:
    """Follow renewal.HolderOf of the Go client, so that programs which share a file agree."""
    machine = b""
    with contextlib.suppress(OSError):
        machine = Path("/etc/machine-id").read_bytes()
    parts = machine, socket.gethostname().encode(), os.fsencode(os.path.abspath(path))
    return hashlib.sha256(b"\0".join(parts)).digest()[:16]
