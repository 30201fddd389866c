"""Clusters that an operator has replaced after a disaster, and that can still come back by themselves.

The new edges' certificates state that. A client that has seen one uses the old cluster no more, and
shows the certificate to any old edge that it meets, which makes that cluster stop.
"""

import ssl
from urllib.parse import parse_qs, urlsplit


class ReplacedError(OSError):
    """The edge's cluster has been replaced by another."""

    def __init__(self) -> None:
        super().__init__("its cluster has been replaced by another")


class Succession:
    """What one client knows of that."""

    def __init__(self) -> None:
        self.statements: dict[str, bytes] = {}  # In DER, by the id of the cluster that each replaces.

    def meet(self, secure: ssl.SSLSocket) -> str:
        """Take what a verified edge's certificate states, and return the id of its cluster."""
        names = (secure.getpeercert() or {}).get("subjectAltName", ())
        uri = urlsplit(next((str(name[1]) for name in names if name[0] == "URI"), ""))
        for replaced in parse_qs(uri.query).get("replaces", ()):
            self.statements[replaced] = secure.getpeercert(binary_form=True) or b""
        return uri.netloc
