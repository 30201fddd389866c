"""Follow a topic prefix in commit order."""

import logging
import os
import random
import socket
import ssl
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from types import TracebackType
from typing import NamedTuple, Self, TypeVar

from . import lookout, wire
from .connection import HASTY_SECONDS, Connection, EdgeError, WaitedError, load_credential, parse_address

_ERROR, _POSITION, _POSITIONED, _FETCH, _DELIVERY = 7, 10, 11, 24, 25
_OPEN, _ADVANCE, _DELETE = 1, 2, 3
_CAUGHT_UP, _RELEASED, _ONWARD, _FOREIGN = 1, 8, 16, 32
_SAYS_MADE, _RESUMED = 4, 8
_MADE_WHENEVER = 2**64 - 1
_BARRED = (4, 5)  # The error codes forbidden and revoked.
_OK, _RETRY_LATER, _INVALID = wire.Result.OK, wire.Result.RETRY_LATER, wire.Result.INVALID
_TRUNCATED, _FORBIDDEN, _NOT_FOUND = 14, 15, 16
_HEADER = struct.Struct("<IBB")
_FETCH_BODY = struct.Struct("<QQQQqIIIIBBB")
_DELIVERY_HEAD = struct.Struct("<QBBQQQI")
_RECORD_HEAD = struct.Struct("<qQQQQQIB")
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_PATIENCE = 5.0  # Seconds without a byte, beyond the edge's wait, after which a connection counts as dead.
_MAX_KEEP_ALIVE = 1500

_log = logging.getLogger("harrowgate")
_T = TypeVar("_T")


class ReadError(Exception):
    """The cluster will not do what the consumer asks, however often it asks."""


class TruncatedError(ReadError):
    """Records that were not yet read have been dropped."""


class OtherClusterError(ReadError):
    """The position belongs to another cluster."""


class HistoryError(OtherClusterError):
    """The position is from the part of the log that a restore or a salvage has lost."""

    def __init__(self, position: int, shared: int) -> None:
        super().__init__(
            f"position {position} is from a history that the cluster does not have: it was restored or "
            f"salvaged from disks that end at commit {shared}, so any records after that are gone"
        )
        self.shared = shared  # The last commit number that the cluster had when it started again.


class UnreadError(ReadError):
    """A commit would pass unread records, which are older than since."""


class _RetryError(Exception):
    """This edge cannot answer now."""


class Record(NamedTuple):
    commit: int
    topic: str
    offset: int
    credential: str
    session: int
    request: int
    payload: bytes
    time: datetime | None  # Never falls. None for a record from before cluster format 2.
    tag: int


class Batch(NamedTuple):
    records: list[Record]
    through: int  # The position after this batch.
    cluster: str  # In which that has its meaning.
    caught_up: bool  # A quorum has just confirmed that through is the end of the log.
    released: bool  # Records of the prefix are gone which this consumer was not given.
    rewound: bool = False  # The cluster has lost the end of its log, and the reading is back at the name.


class Consumer:
    """Reads the topics that begin with prefix. One thread at a time may use it.

    credential is the PEM file of a consumer, or of a gateway that may follow the prefix. name keeps a
    position in the cluster. after and cluster are a Batch's through and cluster, for a program that keeps
    its own: after=0 starts at the oldest retained record, wherever the named position is. since passes
    over earlier records; a commit passes those that are unread only with skip_unread. An idle connection
    stays silent for up to keep_alive seconds. If records that it has yet to read are gone, skip_released
    goes on and sets Batch.released, in place of TruncatedError.
    """

    def __init__(
        self,
        edges: Sequence[str],
        credential: str | os.PathLike[str],
        prefix: str = "",
        *,
        name: str = "",
        after: int | None = None,
        cluster: str = "",
        since: datetime | None = None,
        skip_unread: bool = False,
        keep_alive: float = 210,
        skip_released: bool = False,
    ) -> None:
        if isinstance(edges, str) or not edges:
            raise ValueError('edges is a list of "host:port"')
        if len(prefix.encode()) > wire.MAX_TOPIC or len(name.encode()) > 128:
            raise ValueError("a prefix has at most 255 bytes, and a name 128")
        if not 0.1 <= keep_alive <= _MAX_KEEP_ALIVE:
            raise ValueError(f"keep_alive is from 0.1 to {_MAX_KEEP_ALIVE} seconds, not {keep_alive}")
        if since is not None and since.tzinfo is None:
            raise ValueError("since needs a time zone")
        self._edges = random.sample([parse_address(edge) for edge in edges], len(edges))
        self._context = load_credential(credential)
        self._prefix, self._name, self._after, self._cluster = prefix, name, after or 0, cluster
        self._by_name = bool(name) and after is None  # It has no position but the named one.
        self._pinned = bool(cluster) or not self._by_name  # Or else it goes on in a salvaged cluster.
        self._rewound = False  # The next batch says so.
        self._lost_through = 0  # The highest position that it has had in a history that was lost.
        self._origin = 0  # The position when this connection began to read.
        # Above the named position it asks without since, until a record shows whether since passes over it.
        self._looking = bool(name) and since is not None and not skip_unread
        self._named = self._passed_over = 0
        self._since = 0 if since is None else _nanoseconds(since)
        self._keep_alive, self._skip_released = keep_alive, skip_released
        self._position, self._opened = self._after, not name
        self._made = 0  # When the named position was made, which tells it from a later one of its name.
        self._resumed = False  # It began at a number of its own, which may be from an earlier position.
        self._at_end = self._matched = self._onward = False
        self._socket: socket.socket | None = None
        self._lookout: lookout.Lookout | None = None
        self._id = self._foreign = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.close()

    def __iter__(self) -> Iterator[Batch]:
        while True:
            yield self.next()

    def next(self, timeout: float | None = None) -> Batch:
        """Return the next batch, which may be empty. After a TimeoutError nothing is skipped."""
        until = _deadline(timeout)
        while True:
            self._open(until)
            if (batch := self._insist(self._fetch, until)) is not None:
                return batch

    def commit(self, through: int, timeout: float | None = 30) -> None:
        """Raise the named position. It is safe to repeat."""
        if 0 < self._passed_over <= through:
            raise UnreadError(
                f"position {self._name!r}: it would pass unread records, which are older than since; "
                f"the first is commit {self._passed_over}"
            )
        until = _deadline(timeout)
        self._open(until)
        try:
            self._insist(lambda left: self._operate(_ADVANCE, through, left), until)
        except OtherClusterError:
            # To commit records that the cluster has lost leaves nothing to do. The reading learns of it.
            if not self._by_name or self._pinned or through > max(self._position, self._lost_through):
                raise

    def delete_position(self, timeout: float | None = 30) -> None:
        """Remove the named position, which then holds back retention no more."""
        until = _deadline(timeout)
        # The first only asks when it was made, so that no late copy can delete one that is made later.
        if made := self._insist(lambda left: self._operate(_DELETE, 1, left), until)[0]:
            self._insist(lambda left: self._operate(_DELETE, made, left), until)

    def close(self) -> None:
        """Disconnect. The next call connects again."""
        if self._socket is not None:
            self._socket.close()
        if self._lookout is not None:
            self._lookout.close()
        self._socket, self._lookout, self._at_end = None, None, False

    def _open(self, until: float) -> None:
        if not self._opened:
            try:
                stored, self._made = self._insist(lambda left: self._operate(_OPEN, self._after, left), until)
            except TruncatedError:
                if not self._skip_released:
                    raise
                stored, self._made = self._insist(lambda left: self._operate(_OPEN, 0, left), until)
            self._position = self._origin = stored if self._by_name else self._after
            self._opened, self._named, self._resumed = True, stored, self._position not in (0, stored)

    def _insist(self, attempt: Callable[[float], _T], until: float) -> _T:
        """Repeat an attempt, at one edge after another. It is told the seconds that are left."""
        pause, hasty, warn_at = 0.01, HASTY_SECONDS, time.monotonic() + _PATIENCE
        while True:
            try:
                left = max(0.01, until - time.monotonic())
                self._connect(left, hasty, stay=pause)
                return attempt(left)
            except (OSError, EdgeError, _RetryError, wire.ProtocolError, struct.error) as error:
                self.close()
                paused = isinstance(error, WaitedError)  # At an edge, which would have told of the end.
                if isinstance(error, TimeoutError) and not paused:
                    hasty *= 1.5
                trouble = "edge {}:{}: {}".format(*self._edges[0], error)
                if isinstance(error, EdgeError) and error.code in _BARRED:
                    raise ReadError(trouble) from error
            except BaseException:
                self.close()  # An answer may be half read.
                raise
            self._edges.append(self._edges.pop(0))
            if (now := time.monotonic()) >= until:
                raise TimeoutError(f"no answer in time ({trouble})")
            if now >= warn_at:
                _log.warning("the consumer is not being served, and goes on trying: %s", trouble)
                warn_at = now + 60
            if not paused:
                time.sleep(min(random.uniform(pause / 2, pause), _PATIENCE, until - now))
            pause = min(2 * pause, max(2.0, self._keep_alive / 8))

    def _connect(self, left: float, hasty: float, stay: float) -> None:
        if self._socket is not None:
            return
        foreign, self._foreign = self._foreign, 0
        connection = Connection(
            self._edges[0], self._context, min(left, 2 * _PATIENCE), hasty=hasty, stay=stay
        )
        self._socket, cluster = connection.socket, connection.greeting.cluster.hex()
        self._origin = self._position
        if self._pinned and self._cluster and cluster != self._cluster:
            self._foreign = foreign + 1
            if self._foreign >= len(self._edges):
                raise OtherClusterError(f"the edges serve cluster {cluster}, not {self._cluster}")
            raise _RetryError(f"it serves cluster {cluster}")
        self._cluster = cluster

    def _ask(self, kind: int, body: bytes, answer: int, seconds: float) -> bytes:
        assert self._socket is not None
        self._socket.settimeout(seconds)
        self._socket.sendall(_frame(kind, body))
        if seconds > lookout.NEEDED_ABOVE + _PATIENCE and len(self._edges) > 1:
            self._watch(seconds)
        while True:
            length, version, got = _HEADER.unpack(self._read(_HEADER.size))
            if version != wire.VERSION or not 2 <= length <= wire.MAX_FRAME_FROM_EDGE:
                raise wire.ProtocolError(f"a frame of version {version} and length {length}")
            frame = self._read(length - 2)
            if got == _ERROR and frame:
                raise EdgeError(wire.Error(frame[0], frame[1:].decode(errors="replace")))
            if got == answer and frame[:8] == body[:8]:
                return frame

    def _watch(self, seconds: float) -> None:
        """Wait for an answer to begin, with a lookout at another edge."""
        assert isinstance(self._socket, ssl.SSLSocket)
        if self._lookout is None:
            self._lookout = lookout.Lookout(
                self._edges[1:],
                self._context,
                self._keep_alive,
                lambda wait: _frame(_FETCH, self._fetch_body(self._since, wait, limit=1)),
            )
        self._lookout.watch(self._socket, self._position, seconds)

    def _read(self, size: int) -> bytes:
        assert self._socket is not None
        data = bytearray()
        while len(data) < size:
            if not (more := self._socket.recv(size - len(data))):
                raise ConnectionError("the edge closed the connection")
            data += more
        return bytes(data)

    def _operate(self, operation: int, commit: int, left: float) -> tuple[int, int]:
        """Return the answer's commit, and when the position was made, or 0 if it does not say."""
        if not self._name:
            raise ValueError("the consumer has no named position")
        self._id += 1
        body = struct.pack("<QBQ", self._id, operation, commit) + _text(self._name) + _text(self._prefix)
        body += struct.pack("<Q", self._made or _MADE_WHENEVER)
        frame = self._ask(_POSITION, body, _POSITIONED, min(left, _PATIENCE))
        _, result, stored = struct.unpack_from("<QBQ", frame)
        _check(result, f"position {self._name!r}")
        return stored, int.from_bytes(frame[17:25], "little")

    def _fetch_body(self, since: int, wait: float, limit: int = 0) -> bytes:
        self._id += 1
        flags = self._onward | (_SAYS_MADE if self._made else 0) | (_RESUMED if self._resumed else 0)
        body = _FETCH_BODY.pack(
            self._id, self._position, 0, 0, since, 0, limit, 0, int(wait * 1000), 0, 0, flags
        )
        if self._made:
            body += struct.pack("<Q", self._made)
        return body + _text(self._prefix)

    def _fetch(self, left: float) -> Batch | None:
        """Return the next batch, or None if it must be asked for in another way."""
        since = 0 if self._looking and self._position >= self._named else self._since
        wait = min(self._keep_alive * random.uniform(7 / 8, 1), left * 0.9) if self._at_end else 0
        frame = self._ask(_FETCH, self._fetch_body(since, wait), _DELIVERY, min(left, wait + _PATIENCE))
        _, result, flags, through, floor, head, count = _DELIVERY_HEAD.unpack_from(frame)
        caught_up = bool(flags & _CAUGHT_UP)
        if flags & _FOREIGN:
            self._rewind(HistoryError(self._position, floor))
            return None
        if result == _TRUNCATED and self._skip_released and not self._onward:
            self._onward, self._at_end = True, False
            return None
        _check(result, f"reading {self._prefix!r} after {self._position}")
        if caught_up and head < self._origin:
            why = f"the position is {self._origin}, and this cluster has reached only {head}"
            self._rewind(OtherClusterError(why))
            return None
        records = list(_records(frame, _DELIVERY_HEAD.size, count))
        if (end := self._screen(records, through)) is not None:
            records, through, caught_up = [r for r in records if r.commit <= end], end, False
        if records:
            self._since, self._matched = 0, True
        elif caught_up and not self._matched:
            self._matched = True
            if any(level == "+" or level.endswith(("#", "*")) for level in self._prefix.split("/")):
                _log.warning("no records: a prefix has no wildcards, so %r is taken literally", self._prefix)
        self._position, self._at_end = max(self._position, through), caught_up
        self._onward = bool(flags & _ONWARD)
        rewound, self._rewound = self._rewound, False
        return Batch(records, self._position, self._cluster, caught_up, bool(flags & _RELEASED), rewound)

    def _rewind(self, refusal: OtherClusterError) -> None:
        """Go back to the named position, since the cluster has lost this one. Others must stop."""
        if not self._by_name:
            raise refusal
        self._lost_through = max(self._lost_through, self._position)
        self._opened, self._made, self._onward, self._at_end, self._rewound = False, 0, False, False, True

    def _screen(self, records: list[Record], through: int) -> int | None:
        """Return where an answer must end, if what follows has to be asked for with or without since."""
        if not self._looking:
            return None
        if self._position < self._named:
            self._looking = not records or records[0].commit > self._named
            return self._named if through >= self._named else None
        if not records:
            return None
        self._looking = False
        if (first := records[0]).time is not None and _nanoseconds(first.time) >= self._since:
            return None
        self._passed_over = first.commit
        return first.commit - 1


def _nanoseconds(when: datetime) -> int:
    return min(max(0, (when - _EPOCH) // timedelta(microseconds=1)) * 1000, 2**63 - 1)


def _deadline(timeout: float | None) -> float:
    return float("inf") if timeout is None else time.monotonic() + timeout


def _frame(kind: int, body: bytes) -> bytes:
    return _HEADER.pack(len(body) + 2, wire.VERSION, kind) + body


def _text(text: str) -> bytes:
    encoded = text.encode()
    return bytes([len(encoded)]) + encoded


def _check(result: int, what: str) -> None:
    if result == _RETRY_LATER:
        raise _RetryError("it cannot show that its records are current, or is too busy")
    if result == _TRUNCATED:
        raise TruncatedError(f"{what}: records that were not yet read have been dropped")
    if result == _INVALID:
        raise OtherClusterError(f"{what}: the cluster has not reached that commit number, or has lost it")
    if result != _OK:
        raise ReadError(f"{what}: {_REFUSALS.get(result, f'result {result}')}")


_REFUSALS: dict[int, str] = {
    wire.Result.REFUSED: "the cluster, or this credential, holds as many positions as it may",
    wire.Result.CONFLICT: "it exists with another prefix",
    _FORBIDDEN: "the credential has no right to it",
    _NOT_FOUND: "it has been deleted",
}


def _records(frame: bytes, at: int, count: int) -> Iterator[Record]:
    stamp, when = 0, None
    for _ in range(count):
        nanoseconds, tag, commit, offset, session, request, size, topic_size = _RECORD_HEAD.unpack_from(
            frame, at
        )
        at += _RECORD_HEAD.size + topic_size
        (name_size,) = struct.unpack_from("B", frame, at)
        topic, credential = frame[at - topic_size : at].decode(), frame[at + 1 : at + 1 + name_size].decode()
        at += 1 + name_size + size
        if at > len(frame):
            raise wire.ProtocolError("a record that is cut short")
        if nanoseconds != stamp:
            stamp, when = nanoseconds, _EPOCH + timedelta(microseconds=nanoseconds // 1000)
        yield Record(commit, topic, offset, credential, session, request, frame[at - size : at], when, tag)
