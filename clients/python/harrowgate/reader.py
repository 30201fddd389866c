"""Follow a topic prefix in one group, in commit order."""

import copy
import itertools
import logging
import random
import struct
import threading
import time
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple, Self

from . import wire
from .batches import (
    Batch,
    Cursor,
    FencedError,
    HistoryError,
    MayHaveMissedError,
    OtherClusterError,
    Place,
    ReadError,
    Record,
    TruncatedError,
    UnreadError,
    WatchedTime,
)
from .clock import real_time_after
from .expiry import Context
from .groups import Origin, Told
from .readlink import Question, ReadLink, RetryError, frame_of

_POSITION, _POSITIONED, _FETCH, _DELIVERY = 10, 11, 24, 25
_OPEN, _ADVANCE, _DELETE, _SETTLE, _OPEN_LATE, _ADVANCE_OPTIONAL = 1, 2, 3, 4, 5, 6
_ADVANCE_UNHANDED, _OPTIONAL_UNHANDED = 7, 8
_MAX_UNHANDED = 16
_CAUGHT_UP, _RELEASED, _ONWARD, _FOREIGN, _HAS_TAIL = 1, 8, 16, 32, 64
_EARLIER, _SURE, _FORETOLD = 1, 2, 4  # In a Delivery's tail. A Positioned has _EVERYWHERE and _SURE.
_EVERYWHERE = 1
_SAYS_MADE, _RESUMED, _FETCH_HAS_PLACE, _POSITION_HAS_PLACE = 4, 8, 16, 128
_MAX_GIVEN = 16
_MADE_WHENEVER, _MADE_TO_OUTBID = 2**64 - 1, 2**64 - 2
_OK, _RETRY_LATER, _INVALID = wire.Result.OK, wire.Result.RETRY_LATER, wire.Result.INVALID
_TRUNCATED, _FORBIDDEN, _NOT_FOUND, _FENCED, _DEFERRED, _DAMAGED = 14, 15, 16, 17, 18, 19
_OFFER_EVERY = 1.0  # Seconds between the offers of a commit that a full disk has declined.
_POSITIONED_BODY = struct.Struct("<QBQQBQQQQ")  # An answer may end early, and the rest is then 0.
_DELIVERY_TAIL = struct.Struct("<QQB")
_FETCH_BODY = struct.Struct("<QQQQqIIIIBBB")
_DELIVERY_HEAD = struct.Struct("<QBBQQQI")
_RECORD_HEAD = struct.Struct("<qQQQQQI")
_JUDGEMENT = struct.Struct("<qQB")
_JUDGED, _EXPIRED, _BINDING, _CANCELLED = 1 << 30, 1, 2, 4
_LAST_MILLISECOND = 253_402_300_799_999  # Of the year 9999, where datetime ends.
# What a batch changes in its Reader.
_PROGRESS = "place", "_since", "_looking", "_passed_over", "_onward", "_rewound", "_given", "_ever_caught_up"
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

_log = logging.getLogger("harrowgate")


class Terms(NamedTuple):
    """What a consumer asks of every group alike."""

    edges: Sequence[tuple[str, int]]
    context: Context
    prefix: str
    name: str
    cluster: str
    share: tuple[int, int] | None
    holder: int  # Names this reader of a named share.
    since: int | None  # In nanoseconds.
    skip_unread: bool
    skip_released: bool
    keep_alive: float
    met: set[str]  # The ids that the consumer has been served under: one, and another after each salvage.
    told: Told
    left: frozenset[str] = frozenset()  # Clusters whose splits the present one has lost.


class _Positioned(NamedTuple):
    """The answer to an operation on a named position."""

    result: int
    place: Place
    made: int  # When the position was made. With fenced, the holder that has the share.
    flags: int
    answered: Place  # The end of the log then; empty before format 5.

    @classmethod
    def decode(cls, frame: bytes) -> Self:
        fields = _POSITIONED_BODY.unpack_from(frame.ljust(_POSITIONED_BODY.size, b"\0"))
        _, result, commit, made, flags, view, accepted, end_view, end = fields
        place = Place(commit, view, accepted)
        if result != _INVALID:  # A HistoryError takes a refusal's place as it is.
            place = place.at(commit)
        return cls(result, place, made, flags, Place(end, end_view))


class _DeletedError(ReadError):
    """The named position is gone."""


class Reader:
    """Reads one group from a place, or with None after the named one. Times are monotonic deadlines.

    With a choice among several groups, one thread may read while another changes the named position.
    """

    def __init__(self, terms: Terms, after: Place | None, choice: tuple[int, int] | None = None) -> None:
        self._prefix, self._name, self._after = terms.prefix, terms.name, after or Place()
        self._met = terms.met
        self._claim = struct.pack("<HHQ", *terms.share, terms.holder) if terms.share else b""
        self._by_name = bool(terms.name) and after is None  # It has no position but the named one.
        self._pinned = bool(terms.cluster) or not self._by_name  # Or else it goes on in a salvaged cluster.
        self._rewound = bool(terms.left)  # The next batch says so.
        self._lost_through = 0  # The highest position that it has had in a history that was lost.
        self._origin = 0  # The position when this connection began to read.
        # Above the named position it asks without since, until a record shows whether since passes over it.
        self._looking = bool(terms.name) and terms.since is not None and not terms.skip_unread
        self.named, self._passed_over = Place(), 0
        self._since = terms.since or 0
        # After a restore it asks by time again, unless the records above the restored position are owed.
        self._since_again = self._since if terms.skip_unread else 0
        self._by_time = terms.since is not None
        self._skip_released = terms.skip_released
        self.place, self.opened = self._after, not terms.name
        self._given = [self._after]  # The last place in each view that its program has had: see commit.
        self.rival = 0  # The holder for which an open was refused, if the refusal named it.
        self.everywhere = False  # Every group is known to have the named position.
        self._made = 0  # When the named position was made, which tells it from a later one of its name.
        # A place that followed its open: see _reopens. Before format 5, the first answer to a fetch gives it.
        self._witness, self._witnessed = Place(), False
        self._lost = 0  # A number of a lost history, until an open has succeeded: see _reopens.
        self._opens = 0
        self.kept: Place | None = None  # The highest commit that a full disk has declined.
        self._offered = 0.0  # When that was last offered.
        self._resumed = False  # It began at a number of its own, which may be from an earlier position.
        self._at_end = self._ever_caught_up = self._matched = self._onward = False
        # Ranges (after, through) in which the program may not have been given the fleet commands.
        self._unhanded: set[tuple[int, int]] = set()
        self._watched: dict[int, WatchedTime] = {}  # The uncommitted fleet commands that will expire.
        self._asked_again = False  # See _fetch.
        self._unread: dict[str, Any] = {}  # See unread.
        self._attach(terms, choice)

    def _attach(self, terms: Terms, choice: tuple[int, int] | None) -> None:
        """Give the reader links, and all else that no other reader may share."""
        several, self._keep_alive = choice is not None and choice[1] > 1, terms.keep_alive
        self._gives_way = bool(terms.share) and several  # Its opens do, to a later holder: see merge.py.
        self._ids = itertools.count(1)
        self._opening, self._changing = threading.Lock(), threading.Lock()
        self.links = [
            ReadLink(
                terms.edges,
                terms.context,
                cluster=terms.cluster,
                pinned=self._pinned,
                choice=choice,
                told=terms.told,
                keep_alive=terms.keep_alive,
                lookout_frame=lambda wait: frame_of(_FETCH, self._fetch_body(self._since, wait, limit=1)),
            )
            for _ in range(2 if several else 1)
        ]
        self._reads, self._changes = self.links[0], self.links[-1]

    def heir(self, terms: Terms, choice: tuple[int, int], origin: Origin | None = None) -> Self:
        """Return the reader that goes on after a split: in this group, or in one that has split from it.

        An edge passes on no answer about a position from after a split until its reader knows of that. So
        all that this reader has been told holds in both groups. Opening again could fence a successor.
        """
        heir = copy.copy(self)
        heir._attach(terms, choice)
        if origin is not None:
            heir._inherit(origin)
        return heir

    def _inherit(self, origin: Origin) -> None:
        places = self._after, self.place, self.named, self._witness
        self._after, self.place, self.named, self._witness = map(origin.inherit, places)
        self._given, self.kept = [self.place], self.kept and origin.inherit(self.kept)

    def unread(self) -> None:
        """Go back to before the last batch, which its program has not had."""
        vars(self).update(self._unread)

    def next(self, until: float) -> Batch:
        while True:
            self._open(until)
            if self.kept and time.monotonic() >= self._offered + _OFFER_EVERY:
                self._advance(self.kept, until, optional=True)
            opens = self._opens
            try:
                if (batch := self._reads.insist(self._fetch, until)) is not None:
                    return batch
            except FencedError:
                if not self._reopens(self._reads, opens, until):
                    raise

    def hurry(self) -> None:
        """Have the next fetch answered without waiting for a record."""
        self._at_end = False

    def commit(self, through: Place, cluster: str, until: float, *, optional: bool = False) -> None:
        """Raise the named position to a place in a cluster, or with "" in any.

        A full disk may decline an optional commit. The reader then keeps it, and offers it as it reads on.
        """
        if not through.view and not through.accepted:  # So that it is refused if its history has been lost.
            through = next((p for p in self._given if p.after >= through.after), through).at(through.after)
        if 0 < self._passed_over <= through.after:
            raise UnreadError(
                f"position {self._name!r}: it would pass unread records, which are older than since; "
                f"the first is commit {self._passed_over}"
            )
        self._open(until)
        if cluster and cluster not in self._met:
            raise OtherClusterError(
                f"the cursor is of cluster {cluster}, and this is {self._changes.cluster}"
            )
        try:
            self._advance(through, until, optional=optional)
        except OtherClusterError:
            # To commit records that the cluster has lost leaves nothing to do. The reading learns of it.
            if self._pinned or through.after > max(self.place.after, self._lost_through):
                raise

    def flush(self, until: float) -> None:
        """Wait until the commit that a full disk has declined is stored."""
        if self.kept:
            self._advance(self.kept, until, optional=False)

    def settle(self, until: float) -> None:
        """Tell the group that every group has the named position."""
        self._operate(_SETTLE, Place(), until)

    def delete_position(self, until: float) -> None:
        self.kept = None
        # The first only asks when it was made, so that no late copy can delete one that is made later.
        if made := self._operate(_DELETE, Place(1), until).place.after:
            self._operate(_DELETE, Place(made), until)

    def close(self) -> None:
        for link in self.links:
            link.close()

    def note_lapse(self, commit: int) -> None:
        """Keep a fleet command that has run out in this client from being counted as delivered."""
        if self.opened:
            self._unhanded.add((commit - 1, commit))

    def _advance(self, through: Place, until: float, *, optional: bool) -> None:
        # The view in the answer to its open has shown that the cluster is in format 5.
        operation = _ADVANCE_OPTIONAL if optional and self._witness.view else _ADVANCE
        watched = [item for item in self._watched.copy().items() if item[0] <= through.after]
        self._unhanded.update((commit - 1, commit) for commit, end in watched if end.found_past)
        # This process knows nothing of records that it has not read.
        ranges = [r for r in (*self._unhanded.copy(), (self.place.after, through.after)) if r[0] < r[1]]
        note = b""
        if ranges and (self._witness.view or self.place.view or through.view):
            operation = _OPTIONAL_UNHANDED if optional else _ADVANCE_UNHANDED
            ranges.sort()
            first, rest = ranges[: _MAX_UNHANDED - 1], ranges[_MAX_UNHANDED - 1 :]
            if rest:
                first.append((rest[0][0], max(r[1] for r in rest)))
            note = bytes([len(first)]) + b"".join(struct.pack("<QQ", *r) for r in first)
        opens, kept = self._opens, self.kept
        try:
            try:
                answer = self._operate(operation, through, until, note)
            except (FencedError, _DeletedError):
                if not self._reopens(self._changes, opens, until):
                    raise
                answer = self._operate(operation, through, until, note)
        except ReadError:
            self.kept = None  # No repeat would be stored either.
            raise
        if answer.result != _DEFERRED:
            self._unhanded.difference_update(r for r in ranges if r[1] <= through.after)
            for commit, _ in watched:
                self._watched.pop(commit, None)
        if kept is None or through.after >= kept.after:
            self.kept, self._offered = through if answer.result == _DEFERRED else None, time.monotonic()

    def _reopens(self, link: ReadLink, opens: int, until: float) -> bool:
        """Open the position again if a restore has lost its open, and say whether there has been another.

        That loss looks as if the reader had been fenced, or its position deleted. The new open brings a
        number of the lost history, so the cluster refuses it if either has happened since the restore.
        """

        def attempt(_: float) -> bytes:
            after, more = self._witness.after, _more_than_a_number(self._witness)
            flags = _FETCH_HAS_PLACE if more else 0
            body = _FETCH_BODY.pack(next(self._ids), after, 0, 0, 0, 0, 1, 0, 0, 0, 0, flags)
            body += more + _text(self._prefix)
            frame = link.ask(Question(_FETCH, body, _DELIVERY, body[8:]))
            if _DELIVERY_HEAD.unpack_from(frame)[1] == _RETRY_LATER:
                _check(_RETRY_LATER, "")
            return frame

        with self._opening:
            if opens == self._opens and self._witness.after > 1:
                with self._changing:
                    frame = link.insist(attempt, until)
                if _DELIVERY_HEAD.unpack_from(frame)[2] & _FOREIGN:
                    self._lost = self._witness.after
                    self._take_position(until)
            return opens != self._opens

    def _take_position(self, until: float) -> Place:
        try:
            answer = self._operate(_OPEN, self._after, until)
        except TruncatedError:
            if not self._skip_released:
                raise
            answer = self._operate(_OPEN, Place(), until)
        self._witnessed = answer.answered.view != 0
        self._witness = answer.answered if self._witnessed else Place(answer.made)
        self._made, self._lost, self._opens = answer.made, 0, self._opens + 1
        return answer.place

    def _open(self, until: float) -> None:
        with self._opening:
            if self.opened:
                return
            self.named = self._take_position(until)
            self.place = self.named if self._by_name else self._after
            if self.named.after < self.place.after:
                self._unhanded.add((self.named.after, self.place.after))
            self._origin, self._resumed, self.opened = self.place.after, self._after.after != 0, True

    def _operate(self, operation: int, place: Place, until: float, note: bytes = b"") -> _Positioned:
        def attempt(_: float) -> bytes:
            late, more = operation == _OPEN and self._gives_way, _more_than_a_number(place)
            op = (_OPEN_LATE if late else operation) | (_POSITION_HAS_PLACE if more else 0)
            body = struct.pack("<QBQ", next(self._ids), op, place.after)
            body += _text(self._name) + _text(self._prefix) + note + more
            made = self._lost or self._made or (_MADE_TO_OUTBID if late else _MADE_WHENEVER)
            body += struct.pack("<Q", made) + self._claim
            gist = body if operation == _DELETE else body[8:]  # An old answer may be of an older position.
            frame = self._changes.ask(Question(_POSITION, body, _POSITIONED, gist))
            answer = _Positioned.decode(frame)
            if late and answer.result == _FENCED:
                self.rival = answer.made
            if answer.result == _INVALID and answer.answered.view:
                raise HistoryError(place.after, answer.place, sure=bool(answer.flags & _SURE))
            if answer.result != _DEFERRED:
                _check(answer.result, f"position {self._name!r}", sure=bool(answer.flags & _SURE))
            return frame

        with self._changing:
            answer = _Positioned.decode(self._changes.insist(attempt, until))
        self._met.add(self._changes.cluster)
        self.everywhere = self.everywhere or bool(answer.flags & _EVERYWHERE)
        return answer

    def _fetch_body(self, since: int, wait: float, limit: int = 0) -> bytes:
        place = self.place
        more = _more_than_a_number(place)
        flags = self._onward | (_SAYS_MADE if self._made else 0) | (_RESUMED if self._resumed else 0)
        flags |= _FETCH_HAS_PLACE if more else 0
        body = _FETCH_BODY.pack(
            next(self._ids), place.after, 0, 0, since, 0, limit, 0, int(wait * 1000), 0, 0, flags
        )
        if self._made:
            body += struct.pack("<Q", self._made)
        return body + more + _text(self._prefix) + self._claim

    def _fetch(self, left: float) -> Batch | None:
        """Return the next batch, or None if it must be asked for in another way."""
        if self._reads.fresh:
            self._reads.fresh, self._origin, self._at_end = False, self.place.after, False
        since = 0 if self._looking and self.place.after >= self.named.after else self._since
        wait = min(self._keep_alive * random.uniform(7 / 8, 1), left * 0.9) if self._at_end else 0
        body, gist, opens = self._fetch_body(since, wait), self._fetch_body(since, 0)[8:], self._opens
        frame = self._reads.ask(Question(_FETCH, body, _DELIVERY, gist, wait, self.place.after))
        _, result, flags, through, floor, head, count = _DELIVERY_HEAD.unpack_from(frame)
        tail = frame[-_DELIVERY_TAIL.size :] if flags & _HAS_TAIL else bytes(_DELIVERY_TAIL.size)
        view, accepted, more = _DELIVERY_TAIL.unpack(tail)
        caught_up, sure = bool(flags & _CAUGHT_UP), bool(more & _SURE)
        if caught_up:
            self._reads.trickle.clear()
        if flags & _FOREIGN:
            self._rewind(HistoryError(self.place.after, Place(floor, view, accepted), sure=sure or not view))
            return None
        if result == _TRUNCATED and self._skip_released and not self._onward:
            self._onward, self._at_end = True, False
            return None
        if result in {_DAMAGED, _RETRY_LATER}:
            size = len(frame) - (_DELIVERY_TAIL.size if flags & _HAS_TAIL else 0)
            why = bytes(frame[_DELIVERY_HEAD.size : size]).decode(errors="replace")
            if result == _DAMAGED:
                raise ReadError(f"reading {self._prefix!r} needs an object to be put back: {why}")
            if why:
                raise RetryError(f"the cluster says {why!r}")
        _check(result, f"reading {self._prefix!r} after {self.place.after}", sure=sure)
        if caught_up and head < self._origin:
            why = f"the position is {self._origin}, and this cluster has reached only {head}"
            self._rewind(OtherClusterError(why, Place()))
            return None
        if self._name and not self._witnessed and opens == self._opens:
            self._witness, self._witnessed = Place(head), True
        records = list(
            _records(frame, _DELIVERY_HEAD.size, count, self._reads.asked_at, 0 if more & _EARLIER else view)
        )
        # A record's life counts from the fetch, which a bad link may have held up minutes ago. If a
        # command seems to have expired on its way, one more fetch tells whether it really has.
        self._asked_again = not self._asked_again and any(
            r.binding and not r.expired and r.stale() for r in records
        )
        if self._asked_again:
            self._at_end = False
            return None
        self._unread = {name: getattr(self, name) for name in _PROGRESS}
        if (end := self._screen(records, through)) is not None:
            records, through, caught_up = [r for r in records if r.commit <= end], end, False
        self._watch_commands(records, through)
        # The first to catch up speaks of when the reading started, which stays true.
        caught_up = caught_up and not (self._ever_caught_up and self._reads.neglected)
        self._ever_caught_up = self._ever_caught_up or caught_up
        if records:
            self._since, self._matched = 0, True
        elif caught_up and not self._matched:
            self._matched = True
            if any(level == "+" or level.endswith(("#", "*")) for level in self._prefix.split("/")):
                _log.warning("no records: a prefix has no wildcards, so %r is taken literally", self._prefix)
        given = Place(max(self.place.after, through), view, accepted)
        self.place, self._at_end = given.at(given.after), caught_up
        self._onward = bool(flags & _ONWARD)
        rewound, self._rewound = self._rewound, False
        cluster, released = self._reads.cluster, bool(flags & _RELEASED)
        if more & _FORETOLD and self._by_time:  # The loss may be of a time that it does not read.
            released = False
        self._met.add(cluster)
        self._note_given(given, rewound=rewound)
        cursor = str(Cursor(cluster, (self.place,)))
        batch = Batch(records, given.after, cluster, caught_up, released, rewound, cursor)
        return batch._replace(may_have_missed=released and not sure, accepted=accepted)

    def _watch_commands(self, records: list[Record], through: int) -> None:
        """Note what since has passed over in an answer, and which of its fleet commands may yet expire."""
        if not self._name:
            return
        if self._since:
            skipped = {r for r in self._unhanded.copy() if r[0] == 0}
            end = max([records[0].commit - 1 if records else through, *(r[1] for r in skipped)])
            self._unhanded.add((0, end))
            self._unhanded.difference_update(skipped - {(0, end)})
        for record in records:
            if isinstance(record.stale_at, WatchedTime) and record.session == record.commit:
                self._watched[record.commit] = record.stale_at

    def _note_given(self, place: Place, *, rewound: bool) -> None:
        earlier = [] if rewound else self._given
        if earlier and earlier[-1].view == place.view:
            earlier, place = earlier[:-1], place._replace(accepted=max(place.accepted, earlier[-1].accepted))
        self._given = [*earlier, place][-_MAX_GIVEN:]  # A later view vouches for an earlier one's numbers.

    def _rewind(self, refusal: OtherClusterError) -> None:
        """Go back to the named position, since the cluster has lost this one. Others must stop."""
        if not self._by_name:
            raise refusal
        self._since = self._since_again or self._since
        self._lost = max(self._witness.after, self.place.after)
        self._lost_through = max(self._lost_through, self.place.after)
        self.opened, self._made, self._onward, self._at_end, self._rewound = False, 0, False, False, True

    def _screen(self, records: list[Record], through: int) -> int | None:
        """Return where an answer must end, if what follows has to be asked for with or without since."""
        if not self._looking:
            return None
        if self.place.after < (named := self.named.after):
            self._looking = not records or records[0].commit > named
            return named if through >= named else None
        if not records:
            return None
        self._looking = False
        if (first := records[0]).time is not None and _nanoseconds(first.time) >= self._since:
            return None
        self._passed_over = first.commit
        return first.commit - 1


def later_time(since: datetime | None, of_cursor: int) -> int | None:
    """Return the Terms.since of a consumer that may have been given a time, and a cursor with another."""
    of_cursor = min(of_cursor, 2**63 - 1)
    return (of_cursor or None) if since is None else max(_nanoseconds(since), of_cursor)


def _nanoseconds(when: datetime) -> int:
    return min(max(0, (when - _EPOCH) // timedelta(microseconds=1)) * 1000, 2**63 - 1)


def _text(text: str) -> bytes:
    encoded = text.encode()
    return bytes([len(encoded)]) + encoded


def _more_than_a_number(place: Place) -> bytes:
    """Return what a frame adds to a commit number to make it this place, which may be nothing."""
    return struct.pack("<QQ", place.view, place.accepted) if place.view or place.accepted else b""


def _check(result: int, what: str, *, sure: bool = False) -> None:
    if result == _RETRY_LATER:
        raise RetryError("it cannot show that its records are current, or is too busy")
    if result == _TRUNCATED and sure:
        raise TruncatedError(f"{what}: records that were not yet read have been dropped")
    if result == _TRUNCATED:
        raise MayHaveMissedError(
            f"{what}: the reader may have missed records: some have been dropped, "
            "and the cluster no longer knows whether it had read them all"
        )
    if result == _FENCED:
        raise FencedError(f"{what}: another reader has taken this share, or its name has been deleted")
    if result == _NOT_FOUND:
        raise _DeletedError(f"{what}: it has been deleted")
    if result == _INVALID:
        raise OtherClusterError(f"{what}: the cluster has not reached that commit number, or has lost it")
    if result != _OK:
        raise ReadError(f"{what}: {_REFUSALS.get(result, f'result {result}')}")


_REFUSALS: dict[int, str] = {
    wire.Result.REFUSED: "the cluster, or this credential, holds as many positions as it may",
    wire.Result.CONFLICT: "it exists with another prefix, or another number of shares",
    _FORBIDDEN: "the credential has no right to it",
}


def _records(frame: bytes, at: int, count: int, asked_at: float, view: int) -> Iterator[Record]:
    stamp, when = 0, None
    for _ in range(count):
        nanoseconds, tag, commit, offset, session, request, size = _RECORD_HEAD.unpack_from(frame, at)
        at, extras = at + _RECORD_HEAD.size, None
        if size >= wire.HAS_HEADERS:
            (extras, at), size = _extras(frame, at, size, asked_at), size % wire.HAS_HEADERS
        (topic_size,) = struct.unpack_from("B", frame, at)
        at += 1 + topic_size
        (name_size,) = struct.unpack_from("B", frame, at)
        topic, credential = frame[at - topic_size : at].decode(), frame[at + 1 : at + 1 + name_size].decode()
        at += 1 + name_size + size
        if at > len(frame):
            raise wire.ProtocolError("a record that is cut short")
        if nanoseconds != stamp:
            stamp, when = nanoseconds, _EPOCH + timedelta(microseconds=nanoseconds // 1000)
        payload = frame[at - size : at]
        record = Record(commit, topic, offset, credential, session, request, payload, when, tag, view=view)
        yield record._replace(**extras) if extras else record


def _extras(frame: bytes, at: int, flags: int, asked_at: float) -> tuple[dict[str, Any], int]:
    """Return the fields of a record's headers and expiry, and where they end."""
    fields: dict[str, Any] = {}
    if flags & wire.HAS_EXPIRY:
        at += 8  # The judgement says all that a reader needs.
    if flags & wire.HAS_HEADERS:
        (size,) = struct.unpack_from("<H", frame, at)
        fields["headers"], at = wire.decode_headers(frame[at + 2 : at + 2 + size]), at + 2 + size
    if flags & _JUDGED:
        (expires, life, verdict), at = _JUDGEMENT.unpack_from(frame, at), at + _JUDGEMENT.size
        fields["expires"] = _EPOCH + timedelta(milliseconds=min(max(expires, 0), _LAST_MILLISECOND))
        fields["expired"], fields["binding"] = bool(verdict & _EXPIRED), bool(verdict & _BINDING)
        fields["cancelled"] = bool(verdict & _CANCELLED)
        fields["stale_at"] = real_time_after(asked_at, life / 1000)
        if fields["binding"] and not fields["expired"]:
            fields["stale_at"] = WatchedTime(fields["stale_at"])
    return fields, at
