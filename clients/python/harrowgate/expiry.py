"""What depends on the date in a handshake, on a machine whose clock may be wrong by any amount."""

import calendar
import hashlib
import re
import ssl
import threading
import time
from typing import Any

from . import wire
from .succession import Succession

_NO_CHECK_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME.
_TIME = rb"(\x17\x0d\d{12}|\x18\x0f\d{14})Z"
_VALIDITY = re.compile(rb"\x30[\x1e\x20\x22]" + _TIME + _TIME)  # In DER.


class ExpiredError(OSError):
    """The edge's certificate has expired, or this machine's clock is ahead."""


class Context(ssl.SSLContext):
    """Leaves the dates of an edge's certificate to check_expiry, and gives each hello its day's label.

    OpenSSL would judge them by this machine's clock alone, and so lock out a device that starts in 1970.
    """

    _own = (0, 0)

    def take_own(self, own_certificate: bytes) -> None:
        """Take the client's own certificate, in DER."""
        self._own, self._certificate = _validity(own_certificate), own_certificate
        self._labelling, self.succession = threading.Lock(), Succession()
        self.verify_flags |= _NO_CHECK_TIME

    def wrap_socket(self, *args: Any, **options: Any) -> ssl.SSLSocket:
        """Offer the label by which a busy edge tells this device from others at its address."""
        day = int(time.time() // 86_400).to_bytes(8, "little", signed=True)
        label = "harrowgate-device/" + hashlib.sha256(self._certificate + day).hexdigest()[:16]
        with self._labelling:  # OpenSSL does not guard the list while it copies it.
            self.set_alpn_protocols([*wire.PROTOCOLS, label])
            return super().wrap_socket(*args, **options)

    def check_expiry(self, certificate: bytes) -> None:
        """Raise ExpiredError for an edge's certificate, in DER. None is ever too new.

        A time at which the client's own is not valid is taken for a wrong one, and its start is used
        instead. If it has in truth expired, the edge refuses it.
        """
        (start, end), now = self._own, time.time()
        edge_end = _validity(certificate)[1]
        if (now if start <= now <= end else start) > edge_end:
            day = time.strftime("%Y-%m-%d", time.gmtime(edge_end))
            raise ExpiredError(f"its certificate expired on {day}, or this machine's clock is ahead")


def _validity(certificate: bytes) -> tuple[int, int]:
    found = _VALIDITY.search(certificate)
    if not found:
        raise ssl.SSLError("the certificate has no dates")
    return _seconds(found[1]), _seconds(found[2])


def _seconds(field: bytes) -> int:
    digits = field[2:].decode("ascii")
    if len(digits) == 12:
        digits = ("19" if digits >= "50" else "20") + digits
    return calendar.timegm((int(digits[:4]), *(int(digits[i : i + 2]) for i in range(4, 14, 2))))
