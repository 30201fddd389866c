"""Clusters that an operator has replaced after a disaster, and that can still come back by themselves.

The new edges' certificates state that. A client that has seen one uses the old cluster no more, and
shows the certificate to any old edge that it meets, which makes that cluster stop.

Later programs find each statement in the file harrowgate-AUTHORITY-CLUSTER.replaced, which the Go client
uses too. The name alone says that the cluster is replaced, so a file that a power cut left empty counts.

Edges' certificates also list the edges that are revoked. Each of those gets the file
harrowgate-AUTHORITY-CLUSTER-EDGE.revoked, whose lines are times before which its certificates are refused.
"""

import contextlib
import hashlib
import os
import re
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from .certificate import Certificate, clusters_in

_MAX_STATEMENT = 8 << 10
_CLUSTER = re.compile("[0-9a-f]{32}")
_EDGE = re.compile("edge-[0-9]+")


class ReplacedError(OSError):
    """The edge's cluster has been replaced by another."""

    def __init__(self) -> None:
        super().__init__("its cluster has been replaced by another")


class RevokedEdgeError(OSError):
    """The server has the certificate of an edge that is revoked."""

    def __init__(self, name: str) -> None:
        super().__init__(f"the server claims to be {name}, and its certificate is revoked")


class Succession:
    """What one client knows of which clusters have been replaced, and which edges revoked."""

    def __init__(self) -> None:
        self.statements: dict[str, bytes] = {}  # In DER, by the id of the cluster that each replaces.
        self.revoked_edges: dict[str, int] = {}  # See Certificate.revoked_edges.
        self._folders: list[Path] = []
        self._authorities: list[str] = []

    def use_files(self, credential: Path, authorities: list[bytes]) -> None:
        """Keep statements in the credential's folder, the service's state folder and the user's."""
        user = Path(os.environ.get("XDG_STATE_HOME", ""))
        if not user.is_absolute():
            with contextlib.suppress(RuntimeError):  # The user has no home.
                user = Path.home() / ".local" / "state"
        service = Path(os.environ.get("STATE_DIRECTORY", "").partition(":")[0])
        folders = (credential.absolute().parent, service, user / "harrowgate")
        self._folders = [folder for folder in folders if folder.is_absolute()]
        self._authorities = [hashlib.sha256(authority).hexdigest()[:16] for authority in authorities]

    def meet(self, secure: ssl.SSLSocket) -> str:
        """Take what a verified edge's certificate states, and return the id of its cluster."""
        names = (secure.getpeercert() or {}).get("subjectAltName", ())
        uri = urlsplit(next((str(name[1]) for name in names if name[0] == "URI"), ""))
        cluster, replaces = clusters_in(uri)
        for replaced in replaces:
            if not self.statements.get(replaced):
                self.statements[replaced] = secure.getpeercert(binary_form=True) or b""
                for path in self._paths(replaced):
                    with contextlib.suppress(OSError):  # A device that can store nothing must still work.
                        _create(path, self.statements[replaced])
        copies = [_read(path) for path in self._paths(cluster) if os.path.isfile(path)]
        if copies:
            self.statements.setdefault(cluster, max(copies, key=len))
        return cluster

    def check_edge(self, name: str, edge: Certificate) -> None:
        """Take the revocations in a verified edge's certificate, and refuse it if it is revoked itself."""
        for revoked, before in edge.revoked_edges.items():
            if before > self.revoked_edges.get(revoked, 0):
                self.revoked_edges[revoked] = before
                for path in self._revoked_paths(edge.cluster, revoked):
                    with contextlib.suppress(OSError):  # A device that can store nothing must still work.
                        if _revoked_before(path) < before:
                            _create(path, b"\n%d\n" % before, "ab")
        stored = map(_revoked_before, self._revoked_paths(edge.cluster, name))
        if edge.issued_ns < max([self.revoked_edges.get(name, 0), *stored]):
            raise RevokedEdgeError(name)

    def _revoked_paths(self, cluster: str, edge: str) -> list[Path]:
        paths = self._paths(cluster) if _EDGE.fullmatch(edge) else []
        return [path.with_name(f"{path.stem}-{edge}.revoked") for path in paths]

    def _paths(self, cluster: str) -> list[Path]:
        names = [f"harrowgate-{authority}-{cluster}.replaced" for authority in self._authorities]
        return (
            [folder / name for folder in self._folders for name in names]
            if _CLUSTER.fullmatch(cluster)
            else []
        )


def _read(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(_MAX_STATEMENT)
    except OSError:
        return b""


def _revoked_before(path: Path) -> int:
    return max((int(word) for word in _read(path).split() if word.isdigit() and len(word) < 20), default=0)


def _create(path: Path, content: bytes, mode: str = "xb") -> None:
    changed = [path.parent, *(folder.parent for folder in path.parents if not folder.exists())]
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open(mode) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    for folder in changed:
        sync_folder(folder)


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
