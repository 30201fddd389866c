"""What a consumer gives its program: records, batches, cursors and errors."""

import math
import re
from collections.abc import Callable
from datetime import datetime
from typing import NamedTuple, Self

from .clock import real_time

_SINCE = re.compile("t[0-9]{1,19}")
_PLACE = re.compile(r"([0-9]{1,20})(?:-([0-9a-f]{16})(?:-([0-9]{1,20}))?)?")
_CLUSTER = re.compile(r"[0-9a-f]{32}")
_MAX_GROUPS = 255


class Place(NamedTuple):
    """Where a reader stands in one group."""

    after: int = 0  # It has had every record through this commit number.
    view: int = 0  # Says which history that number is of; 0 if that is not known.
    accepted: int = 0  # It has been told of every loss that happened by this commit number.

    def at(self, after: int) -> "Place":
        """Return the same reader's place after another number, without what makes no difference there."""
        return Place(after, self.view, self.accepted if self.accepted > after else 0) if after else Place()

    def __str__(self) -> str:
        view = f"-{self.view:016x}" if self.view or self.accepted else ""
        return f"{self.after}{view}" + (f"-{self.accepted}" if self.accepted else "")


class Cursor(NamedTuple):
    """A cursor, taken apart."""

    cluster: str  # Empty if any is accepted.
    places: tuple[Place, ...]  # By group. Empty before the oldest record of any cluster.
    since: int = 0  # The time of a read from one, in nanoseconds, until every group has said where it lies.

    @classmethod
    def parse(cls, cursor: str) -> Self:
        fields = cursor.split(".", _MAX_GROUPS + 1) if cursor else []
        cluster = fields.pop(0) if fields and _CLUSTER.fullmatch(fields[0]) else ""
        since = int(fields.pop()[1:]) if len(fields) > 1 and _SINCE.fullmatch(fields[-1]) else 0
        places = [
            Place(int(found[1]), int(found[2] or "0", 16), int(found[3] or "0"))
            for field in fields
            if (found := _PLACE.fullmatch(field))
        ]
        if cursor and (not 0 < len(places) == len(fields) <= _MAX_GROUPS or max(map(max, places)) >= 2**64):
            raise ValueError(f"{cursor[:80]!r} is not a cursor: a cluster's id and a place in each group")
        return cls(cluster, tuple(place.at(place.after) for place in places), since)

    def moved(self, group: int, place: Place) -> Self:
        return self._replace(places=(*self.places[:group], place, *self.places[group + 1 :]))

    def __str__(self) -> str:
        since = f"t{self.since}" if self.since else ""
        return ".".join(filter(None, (self.cluster, *map(str, self.places), since)))


class ReadError(Exception):
    """The cluster will not do what the consumer asks, however often it asks."""


class TruncatedError(ReadError):
    """Records that were not yet read have been dropped."""


class MayHaveMissedError(TruncatedError):
    """Records have been dropped, and the cluster no longer knows whether the consumer had read them all."""


class OtherClusterError(ReadError):
    """The position belongs to another cluster.

    If Consumer.next raises it, cursor is usually one from which reading skips no record, though it may
    repeat some. That mends this refusal. A salvaged cluster may refuse it once more for each group.
    """

    def __init__(
        self, message: str, resume: Place | None = None, move: Callable[[Cursor], Cursor] | None = None
    ) -> None:
        super().__init__(message)
        self.cursor: str | None = None
        # The place to go on from, or else what makes a cursor one of the edges' cluster.
        self._resume, self._move = resume, move

    def add_cursor(self, reached: Cursor, group: int) -> None:
        """Complete a group's refusal, from the place that the consumer's program has reached."""
        if self._resume is not None:
            self.cursor = str(reached.moved(group, self._resume))
        elif self._move:
            self.cursor = str(self._move(reached))


class HistoryError(OtherClusterError):
    """The position is from the part of the log that a restore or a salvage has lost."""

    def __init__(self, position: int, shared: Place, *, sure: bool = True) -> None:
        # No record has the number 1. Unlike a read from 0, one from there does not accept every loss.
        shared = shared.at(1 if shared.accepted else shared.after)
        through = shared.after if shared.after > 1 else 0
        cause = (
            f"it was restored or salvaged from disks that end at commit {through}, "
            "so any records after that are gone"
            if through
            else "a restore or a salvage has lost it, or it is from an earlier installation or made up. "
            "Only a read from the oldest record is sure to skip nothing"
        )
        what = f"position {position} is from a history that the cluster does not have"
        if not sure:
            what = f"position {position} is a bare commit number among the last entries of a salvaged disk"
            cause = "the old cluster may have given it to another record, so go on with this error's cursor"
        super().__init__(f"{what}: {cause}", shared)
        self.shared = through  # The two histories are the same through here; 0 if that is not known.


class UnreadError(ReadError):
    """A commit would pass unread records, which are older than since."""


class FencedError(ReadError):
    """Another reader has taken this share, or its name has been deleted."""


class GroupsError(ReadError):
    """The cluster has several groups, and this reader does not take a cursor."""


class WatchedTime(float):
    """The stale_at of a fleet command, which remembers whether stale() has found it past."""

    found_past = False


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
    headers: tuple[tuple[str, bytes], ...] = ()  # In their writer's order. A name may repeat.
    expires: datetime | None = None  # By the cluster's calendar. Use stale(), not this machine's clock.
    expired: bool = False  # It had expired when Consumer.next returned.
    binding: bool = False  # It has an expiry, and its reader is a gateway.
    stale_at: float = math.inf  # Its expiry as a real_time, or a little earlier.
    view: int = 0  # With commit and its batch's group, its identity in every history; 0 if not known.
    cancelled: bool = False  # The notice of a fleet command that was called off, or is for another gateway.

    def stale(self) -> bool:
        """Tell whether it has expired by now. A device that takes time asks just before it acts.

        Once it has said so of a fleet command, a commit no longer makes that count as delivered.
        """
        stale = self.expired or (self.expires is not None and real_time() >= self.stale_at)
        if stale and isinstance(self.stale_at, WatchedTime):
            self.stale_at.found_past = True
        return stale


class Batch(NamedTuple):
    """A run of one group's records. Commit numbers and offsets count within a group."""

    records: list[Record]
    through: int  # The position in the group served_by after this batch.
    cluster: str  # In which that has its meaning.
    caught_up: bool  # A quorum has just confirmed the end of the log, in every group.
    released: bool  # Records of the prefix are gone which this consumer was not given.
    rewound: bool = False  # The cluster has lost the end of its log, and the reading is back at the name.
    cursor: str = ""  # The place after this batch: cluster, and every group's through.
    group: int = 0  # That stored the records.
    groups: int = 1
    # A notice for each command that a gateway was not given because it had expired: the record without
    # its payload. The cursor passes those too. Any other consumer gets expired records whole, in records.
    expired: tuple[Record, ...] = ()
    may_have_missed: bool = False  # With released: the cluster cannot tell if any was for this consumer.
    accepted: int = 0  # For cursor_at: see Place.
    # The group that was read, and that through is of. It differs from group for records from before a
    # split whose gateways have moved.
    served_by: int = 0

    def cursor_at(self, record: Record) -> str:
        """Return the place just after one of the records, for a reader that stops there."""
        cursor = Cursor.parse(self.cursor)
        place = cursor.places[self.served_by]._replace(accepted=self.accepted)
        return str(cursor.moved(self.served_by, place.at(record.commit)))


def aged(batch: Batch) -> Batch:
    """Return a batch as it must be handed over now."""
    if all(record.expires is None for record in batch.records):
        return batch
    records = [r._replace(expired=True) if r.stale() else r for r in batch.records]
    notices = tuple(r._replace(payload=b"") for r in records if r.expired and r.binding)
    return batch._replace(records=[r for r in records if not (r.expired and r.binding)], expired=notices)
