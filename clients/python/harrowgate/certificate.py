"""What the client reads in a certificate. OpenSSL verifies them, but the ssl module shows only a peer's."""

import calendar
import hashlib
import re
import ssl
from urllib.parse import SplitResult, parse_qs, urlsplit

_PEM = re.compile(rb"-----BEGIN CERTIFICATE-----.+?-----END CERTIFICATE-----", re.DOTALL)
_TIME = rb"(\x17\x0d\d{12}|\x18\x0f\d{14})Z"
_VALIDITY = re.compile(rb"\x30[\x1e\x20\x22]" + _TIME + _TIME)
# The tag and length of a URI among the alternative names.
_URI = re.compile(rb"\x86(?:([\x00-\x7f])|\x81(.)|\x82(..))(?=harrowgate://)", re.DOTALL)
# The parts of that URI which differ between a certificate and its renewals.
_EDITION = ("renewed", "trust", "renew", "origin")


class Certificate:
    """One that a cluster's authority has issued, in DER."""

    def __init__(self, der: bytes) -> None:
        dates, uris = _VALIDITY.search(der), list(_URI.finditer(der))
        if not dates or not uris:
            raise ssl.SSLError("not a Harrowgate certificate")
        size = int.from_bytes(b"".join(uris[-1].groups(b"")))
        uri = urlsplit(der[uris[-1].end() :][:size].decode("ascii", "replace"))
        query, fragment = parse_qs(uri.query), parse_qs(uri.fragment)
        self.der = der
        self.start, self.end = _seconds(dates[1]), _seconds(dates[2])
        self.signed_ns = int((query.get("renewed") or query.get("issued", ["0"]))[0])
        self.began = self.signed_ns / 1e9
        self.trust = query.get("trust", [])  # The pins of a rotation's two authorities.
        # An edge asks clients whose certificates are older than these times to renew between them.
        self.renew_from, self.renew_by = map(int, query.get("renew", ["0-0"])[0].split("-"))
        self.cluster, self.replaces = clusters_in(uri)
        self.issued_ns = int(query.get("issued", ["0"])[0])
        # By an edge's name, the time before which its certificates are revoked.
        listed = (text.partition("-") for text in fragment.get("revoked", []))
        self.revoked_edges = {f"edge-{int(number)}": int(before) for number, _, before in listed}
        self.among = int(fragment.get("among", ["0"])[0])  # How many replicas its group has, if it says.
        self.rights = uri.path, {key: value for key, value in query.items() if key not in _EDITION}


def clusters_in(uri: SplitResult) -> tuple[str, list[str]]:
    """Return a certificate's cluster, and those that it replaces. Its authority may dictate the host."""
    fields = parse_qs(f"{uri.query}&{uri.fragment}")
    return fields.get("cluster", [uri.netloc])[0], fields.get("replaces", [])


def certificates_in(text: bytes) -> list[bytes]:
    """Return those in PEM text, in DER."""
    return [ssl.PEM_cert_to_DER_cert(block.decode("ascii")) for block in _PEM.findall(text)]


def pin(authority: bytes) -> str:
    return hashlib.sha256(authority).hexdigest()[:32]


def trusted_by(own: Certificate, others: list[bytes]) -> list[bytes]:
    """Choose the authorities among the certificates that follow a credential's own."""
    if not {*own.trust} <= {*map(pin, others)}:
        raise ValueError("an authority that its certificate names is missing")
    return [der for der in others if pin(der) in own.trust] if own.trust else others[:1]


def _seconds(field: bytes) -> int:
    digits = field[2:].decode("ascii")
    if len(digits) == 12:
        digits = ("19" if digits >= "50" else "20") + digits
    return calendar.timegm((int(digits[:4]), *(int(digits[i : i + 2]) for i in range(4, 14, 2))))
