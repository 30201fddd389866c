"""What a consumer gives its program: records, batches, cursors and errors."""

import math
import re
from datetime import datetime
from typing import NamedTuple, Self

from .clock import real_time

_CURSOR = re.compile(r"(?:([0-9a-f]{32})\.)?([0-9]{1,20}(?:\.[0-9]{1,20}){0,254})")


class ReadError(Exception):
    """The cluster will not do what the consumer asks, however often it asks."""


class TruncatedError(ReadError):
    """Records that were not yet read have been dropped."""


class OtherClusterError(ReadError):
    """The position belongs to another cluster."""


class HistoryError(OtherClusterError):
    """The position is from the part of the log that a restore or a salvage has lost."""

    def __init__(self, position: int, shared: int) -> None:
        cause = (
            f"it was restored or salvaged from disks that end at commit {shared}, "
            "so any records after that are gone"
            if shared
            else "it is before the cluster's first commit, so it is made up or from an earlier installation"
        )
        super().__init__(f"position {position} is from a history that the cluster does not have: {cause}")
        self.shared = shared  # The last commit number that the cluster had when it started again.


class UnreadError(ReadError):
    """A commit would pass unread records, which are older than since."""


class FencedError(ReadError):
    """Another reader has taken this share, or its name has been deleted."""


class GroupsError(ReadError):
    """The cluster has several groups, and this reader does not take a cursor."""


class Place(NamedTuple):
    """A cursor, taken apart."""

    cluster: str  # Empty if any is accepted.
    after: tuple[int, ...]  # By group. Empty before the oldest record of any cluster.

    @classmethod
    def parse(cls, cursor: str) -> Self:
        if not cursor:
            return cls("", ())
        found = _CURSOR.fullmatch(cursor)
        after = tuple(map(int, found[2].split("."))) if found else ()
        if not found or max(after) >= 2**64:
            raise ValueError(f"{cursor[:80]!r} is not a cursor: a cluster's id and a number for each group")
        return cls(found[1] or "", after)

    def moved(self, group: int, through: int) -> Self:
        return self._replace(after=(*self.after[:group], through, *self.after[group + 1 :]))

    def __str__(self) -> str:
        return ".".join(filter(None, (self.cluster, *map(str, self.after))))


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

    def stale(self) -> bool:
        """Tell whether it has expired by now. A device that takes time asks just before it acts."""
        return self.expired or (self.expires is not None and real_time() >= self.stale_at)


class Batch(NamedTuple):
    """A run of one group's records. Commit numbers and offsets count within a group."""

    records: list[Record]
    through: int  # The position in that group after this batch.
    cluster: str  # In which that has its meaning.
    caught_up: bool  # A quorum has just confirmed the end of the log, in every group.
    released: bool  # Records of the prefix are gone which this consumer was not given.
    rewound: bool = False  # The cluster has lost the end of its log, and the reading is back at the name.
    cursor: str = ""  # The place after this batch: cluster, and every group's through.
    group: int = 0
    groups: int = 1
    # A notice for each command that a gateway was not given because it had expired: the record without
    # its payload. The cursor passes those too. Any other consumer gets expired records whole, in records.
    expired: tuple[Record, ...] = ()

    def cursor_at(self, record: Record) -> str:
        """Return the place just after one of the records, for a reader that stops there."""
        return str(Place.parse(self.cursor).moved(self.group, record.commit))


def aged(batch: Batch) -> Batch:
    """Return a batch as it must be handed over now."""
    if all(record.expires is None for record in batch.records):
        return batch
    records = [r._replace(expired=True) if r.stale() else r for r in batch.records]
    notices = tuple(r._replace(payload=b"") for r in records if r.expired and r.binding)
    return batch._replace(records=[r for r in records if not (r.expired and r.binding)], expired=notices)
