"""Renews a credential's certificate and key, on a thread that runs only for that.

The standard library can make neither a key nor a signing request, so this runs the program openssl.
"""

import atexit
import base64
import contextlib
import errno
import hashlib
import json
import logging
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from . import names
from .certificate import Certificate, certificates_in, pin, trusted_by
from .clock import real_time
from .dates import attested_date, witnessed_date
from .expiry import Context, spare_of
from .openssl import openssl, pem
from .succession import ReplacedError, sync_folder

_PROTOCOL = "harrowgate-renewal"
_THREAD = "harrowgate renewal"
_MAX_ANSWER = 64 << 10
_TIMEOUT_SECONDS = 20
_EXIT_SECONDS = 5
_LONGEST_PAUSE = 3600
# A client that stays on one connection asks for the date so often in a certificate's life, and at
# least after _LONGEST_SILENCE. Its own clock may be behind, and only a handshake tells it of a rotation.
_DATE_CHECKS = 12
_LONGEST_SILENCE = 7 * 24 * 3600

_Address = tuple[str, int]


class Renewer:
    """Keeps one credential fresh."""

    def __init__(self, context: Context) -> None:
        self.context = context  # The newest.
        self.edges: list[_Address] = []  # The last that was met comes first.
        self._window = (0, 0)  # See Certificate.renew_from.
        self._skew = 0.0  # The cluster's date less this machine's.
        self._dated_at = self._look_at = self._retry_at = real_time()
        self._failures = 0
        self._warned = False  # Of these failures.
        self._unconfirmed = False  # The signer has yet to record that the last renewal is in use.
        self._thread: threading.Thread | None = None
        self._outdated, self._outdated_at = b"", float("-inf")  # See meet.
        self._doubts_clock = False

    def meet(self, address: _Address, edge: Certificate) -> None:
        """Note an edge whose certificate has been verified."""
        self.edges = [address, *(other for other in self.edges if other != address)]
        if edge.renew_by:
            self._window, self._look_at = (edge.renew_from, edge.renew_by), self._retry_at
        elif self.context.own.trust and not edge.trust and real_time() >= self._outdated_at + _LONGEST_PAUSE:
            # The edges have retired an authority that this certificate still trusts.
            self._outdated, self._outdated_at = self.context.own.der, real_time()
            self._look_at = self._retry_at

    def doubt_clock(self, address: _Address) -> None:
        """Ask the authority for the date, since an edge's certificate has ended by this machine's clock."""
        self.edges = [address, *(other for other in self.edges if other != address)]
        self._doubts_clock, self._look_at = True, self._retry_at
        self.tend()

    def reread(self) -> bool:
        """Take up a renewal that another program has saved, and tell whether there was one."""
        present = self.context
        with contextlib.suppress(OSError, ValueError):
            path = present.path
            if path.is_file() and present.own.der not in certificates_in(path.read_bytes()):
                self._reread()
        return self.context is not present

    def tend(self) -> float:
        """Begin an attempt if one is due. Return the real_time at which to call again."""
        now = real_time()
        if now >= self._look_at:
            own = self.context.own
            doubt = min(self._life() / _DATE_CHECKS, _LONGEST_SILENCE) - (now - self._dated_at)
            pending = self._unconfirmed or self._doubts_clock
            settled = own.start <= time.time() + self._skew <= own.end and not pending
            wait = max(min(self._until_due(), doubt) if settled else 0, self._retry_at - now)
            if wait <= 0 and self.edges and not (self._thread and self._thread.is_alive()):
                self._thread = threading.Thread(target=self._attempt, name=_THREAD, daemon=True)
                with contextlib.suppress(RuntimeError):  # The program is ending.
                    self._thread.start()
            self._look_at = now + (min(wait, _LONGEST_PAUSE) if wait > 0 else 1)
        return self._look_at

    def _life(self) -> float:
        return self.context.own.end - self.context.own.began

    def _until_due(self) -> float:
        """Follow renewal.Due of the Go client, so that programs which share a credential agree."""
        own, (start, end) = self.context.own, self._window
        if own.der == self._outdated:
            return 0
        chance = int.from_bytes(hashlib.sha256(own.der).digest()[:4]) / (1 << 32)
        due = own.began + self._life() * (4 + chance) / 6
        if own.began < start:
            due = min(due, start + (end - start) * chance)
        return due - time.time() - self._skew

    def _attempt(self) -> None:
        try:
            self._renew()
            self._failures, self._warned = 0, False
        except (OSError, ValueError, LookupError, subprocess.SubprocessError) as error:
            self._failures += 1
            if not self._warned and self._until_due() <= 0 and time.time() < self.context.own.end:
                self._warned = True
                logging.getLogger("harrowgate").warning("%s is not renewed: %s", self.context.path, error)
        pause = min(2 ** min(self._failures, 12), self._life() / 60, _LONGEST_PAUSE)
        self._retry_at = real_time() + random.uniform(pause / 2, pause)

    def _renew(self) -> None:
        if self._doubts_clock:
            self._doubts_clock = False
            self._fetch_date(self.edges[0])
        self._reread()
        address = self._find_edge()
        if self._until_due() <= 0:
            self._rekey(address)
        if self._unconfirmed:
            self._ask(address, confirm=True, holder=self.context.holder)
            self._unconfirmed = False

    def _fetch_date(self, address: _Address) -> None:
        """Get the date by the authority's word, or by that of most of a group's replicas."""
        nonce, asked_at = os.urandom(16), real_time()
        answer, _ = self._ask(address, date_nonce=nonce)
        if "witnesses" in answer:
            date = witnessed_date(self.context, [*map(base64.b64decode, answer["witnesses"])], nonce)
        else:
            date = attested_date(self.context, certificates_in(answer["certificates"].encode())[0], nonce)
        self.context.attested = date - asked_at

    def _rekey(self, address: _Address) -> None:
        """The file is replaced whole and the old certificate stays valid, so a failure loses nothing."""
        present, path = self.context, self.context.path.resolve()
        with contextlib.ExitStack() as tidying:
            # A TemporaryDirectory would be removed as soon as the program begins to end.
            folder = tempfile.mkdtemp(dir=path.parent, prefix=".renewal-")
            tidying.callback(shutil.rmtree, folder)
            draft, trusted = Path(folder, "credential"), Path(folder, "trusted")
            key = openssl("genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256")
            draft.write_bytes(key)
            request = _request(draft, "/O=Harrowgate")
            proof = _request(present.source, "/CN=" + hashlib.sha256(request).hexdigest())
            answer, edge = self._ask(address, request=request, proof=proof)
            leaf, *others = certificates_in(answer["certificates"].encode())
            draft.write_bytes(pem([leaf]) + key + pem(others))

            own = Context.load(draft).own
            authorities = trusted_by(own, others)
            trusted.write_bytes(pem(authorities))
            openssl("verify", "-partial_chain", "-no_check_time", "-trusted", trusted, draft)
            if not {*map(pin, authorities)} <= {*map(pin, present.authorities), *edge.trust}:
                raise ValueError("the new certificate is not from a trusted authority")
            if own.rights != present.own.rights:
                raise ValueError("the new certificate has other rights")
            self._reread()
            _replace(path, draft)
        self._unconfirmed = True
        self._reread()

    def _reread(self) -> None:
        """Take up a renewal that is in the file. Refuse another credential, which must not be overwritten."""
        present, found = self.context, Context.load(self.context.path)
        if found.own.rights != present.own.rights:
            raise ValueError("the file now holds another credential; restart the program to use that")
        if found.own.signed_ns > present.own.signed_ns:
            found.succession.statements = present.succession.statements
            found.succession.revoked_edges = present.succession.revoked_edges
            found.attested = present.attested
            self.context, self._unconfirmed = found, True

    def _find_edge(self) -> _Address:
        *others, last = self.edges
        for address in others:
            with contextlib.suppress(OSError, ValueError):
                self._ask(address)
                return address
        self._ask(last)
        return last

    def _ask(self, address: _Address, **fields: bytes | bool) -> tuple[dict[str, Any], Certificate]:
        context = self.context
        with (
            names.connect(address, _TIMEOUT_SECONDS) as raw,
            context.wrap_socket(
                raw, server_hostname="edge.harrowgate", protocols=[_PROTOCOL], do_handshake_on_connect=False
            ) as secure,
            secure.makefile("rb") as lines,
        ):
            secure.do_handshake()
            edge = context.check_edge(secure, by_clock="date_nonce" not in fields)
            if context.succession.meet(secure) in context.succession.statements:
                raise ReplacedError
            secure.sendall(json.dumps(fields, default=lambda der: base64.b64encode(der).decode()).encode())
            answer: dict[str, Any] = json.loads(lines.readline(_MAX_ANSWER))
        self.meet(address, edge)
        self._skew, self._dated_at = answer["date_ms"] / 1000 - time.time(), real_time()
        if "error" in answer:
            raise ValueError(f"the edge says {answer['error']!r}")
        return answer, edge


def _request(key: Path, subject: str) -> bytes:
    return openssl("req", "-new", "-key", key, "-subj", subject, "-outform", "DER")


def _replace(path: Path, draft: Path) -> None:
    """Keep the file's mode and, as far as this user may, its group and owner."""
    old = path.stat()
    with contextlib.suppress(PermissionError):
        os.chown(draft, -1, old.st_gid)
        os.chown(draft, old.st_uid, -1)
    with draft.open("rb") as file:
        draft.chmod(old.st_mode)
        os.fsync(file.fileno())
    try:
        draft.replace(path)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        _overwrite(path, draft)
    sync_folder(path.parent)


def _overwrite(path: Path, draft: Path) -> None:
    """Renew a mount point, which cannot be replaced. The draft stays beside it until it is whole."""
    with path.open("r+b") as file:
        spare = draft.replace(spare_of(path))
        sync_folder(path.parent)
        file.write(spare.read_bytes().ljust(path.stat().st_size, b"\n"))
        file.flush()
        os.fsync(file.fileno())
    spare.unlink()


@atexit.register
def _await_attempts() -> None:
    """Let a program that runs only for moments renew too."""
    end = time.monotonic() + _EXIT_SECONDS
    for thread in threading.enumerate():
        if thread.name == _THREAD and thread.is_alive():
            thread.join(max(0, end - time.monotonic()))
