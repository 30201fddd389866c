"""Checks a statement of the date, which a client asks for when its own clock may be ahead."""

import re
import tempfile
from pathlib import Path

from .certificate import Certificate
from .expiry import Context
from .openssl import openssl, pem

_LARGEST_GROUP = 5
_REPLICA = re.compile(rb"\x06\x03\x55\x04\x03[\x0c\x13](.)(?=replica-)", re.DOTALL)  # Before its common name.


def attested_date(context: Context, der: bytes, nonce: bytes) -> int:
    """Read a certificate that the authority has made for a nonce, and that begins at the present date."""
    attested = _verified(context, der)
    if attested.rights != ("/v1/date", {"nonce": [nonce.hex()]}):
        raise ValueError("the answer is not the authority's statement of the date")
    return attested.start


def witnessed_date(context: Context, statements: list[bytes], nonce: bytes) -> int:
    """Follow pki.Credential.WitnessedDate of the Go client."""
    sets, names, dates, size = set(), set(), [], 0
    for statement in statements:
        der, rest = _counted(statement)
        signature, message = _counted(rest)
        signer, name, date = (
            _verified(context, der),
            _REPLICA.search(der),
            int.from_bytes(message[-8:], "little"),
        )
        _check_signature(der, signature, b"harrowgate date\0" + message)
        role, query = signer.rights
        valid = signer.start <= date and max(date, context.own.began) <= signer.end
        if name and role == "/v1/replica" and message[:-8] == nonce and valid:
            sets.add((signer.cluster, *query.get("group", [""]), *query.get("lineup", [""])))
            names.add(der[name.end() :][: name[1][0]])
            dates.append(date)
            size = max(size, signer.among or _LARGEST_GROUP)
    if len(sets) != 1 or len(names) <= size // 2:
        raise ValueError("the answer is not a statement of the date by most replicas of one group")
    return max(dates)


def _counted(data: bytes) -> tuple[bytes, bytes]:
    end = 2 + int.from_bytes(data[:2], "little")
    return data[2:end], data[end:]


def _verified(context: Context, der: bytes) -> Certificate:
    with tempfile.TemporaryDirectory() as folder:
        draft, trusted = Path(folder, "certificate"), Path(folder, "trusted")
        draft.write_bytes(pem([der]))
        trusted.write_bytes(pem(context.authorities))
        openssl("verify", "-partial_chain", "-no_check_time", "-trusted", trusted, draft)
        # OpenSSL passes over any bytes after a certificate, and Certificate would read those.
        if openssl("x509", "-in", draft, "-outform", "DER") != der:
            raise ValueError("the answer has more than a certificate")
    return Certificate(der)


def _check_signature(der: bytes, signature: bytes, text: bytes) -> None:
    with tempfile.TemporaryDirectory() as folder:
        signer, key, signed, message = (Path(folder, name) for name in ("signer", "key", "signature", "text"))
        signer.write_bytes(pem([der]))
        key.write_bytes(openssl("x509", "-in", signer, "-noout", "-pubkey"))
        signed.write_bytes(signature)
        message.write_bytes(text)
        openssl("dgst", "-sha256", "-verify", key, "-signature", signed, message)
