"""A cluster's groups, and how a cursor grows when one of them is split.

Both sides of a split keep the log, and each serves the records of the gateways that it now owns. So a
reader's place in the parent is its place in the child too.
"""

import struct
import threading
from collections.abc import Sequence
from typing import NamedTuple, Self

from . import wire
from .batches import Cursor, OtherClusterError, Place


class Origin(NamedTuple):
    """A group's log is its parent's, through a commit number."""

    parent: int
    at: int

    def inherit(self, place: Place) -> Place:
        """Return a reader's place in the group, given its place in the parent."""
        if place.after > self.at:
            return Place(self.at)  # Its view may be one that only the parent has.
        return place._replace(accepted=min(place.accepted, self.at)).at(place.after)


class Groups(NamedTuple):
    """What an edge has said of the groups."""

    total: int = 0  # 0 until one has.
    origins: tuple[Origin, ...] = ()  # Of the last groups, which splits have made.

    @classmethod
    def decode(cls, body: bytes) -> Self:
        groups = cls(max(1, body[0]), tuple(map(Origin._make, struct.iter_unpack("<BQ", body[1:]))))
        if any(o.parent >= group for group, o in enumerate(groups.origins, groups.roots)):
            raise wire.ProtocolError("a group that has split from a later one")
        return groups

    @property
    def roots(self) -> int:
        """Return how many groups the cluster was made with."""
        return self.total - len(self.origins)

    def since(self, count: int) -> tuple[Origin, ...]:
        """Return the origins of all but so many groups, among which are the roots."""
        return self.origins[count - self.roots :]

    def writer(self, group: int, commit: int) -> int:
        """Return the group that gave out a commit number of a group's log."""
        while self.roots <= group < self.total and commit <= (origin := self.origins[group - self.roots]).at:
            group = origin.parent
        return group

    def fit(self, places: Sequence[Place], cluster: str) -> list[Place]:
        """Return a cursor's place in each group, or raise OtherClusterError."""
        if len(places) == 1 and not places[0].after:
            return [Place()] * self.total
        if not self.roots <= len(places) <= self.total:
            raise OtherClusterError(
                f"the cursor is of {len(places)} groups, and this cluster has {self.total}"
            )
        if len(places) == 1 < self.total and not cluster and places[0] == Place(places[0].after):
            raise OtherClusterError(
                f"the position is one commit number, which could be of any of this cluster's {self.total} "
                "groups; if it is from before the first split, give the cluster's id with it"
            )
        fitted = list(places)
        for origin in self.since(len(places)):
            fitted.append(origin.inherit(fitted[origin.parent]))
        return fitted

    def adopt(self, cluster: str, cursor: Cursor) -> Cursor:
        """Return a cursor that skips nothing in a cluster of these groups, given one of its predecessor's.

        The cluster can judge a place by its view, and a bare number could mean anything there. It may have
        gone back to before a split, and any group that is left may have been the parent.
        """
        places = [place if place.view else Place() for place in cursor.places]
        splits = enumerate(zip(self.origins, cursor.places[self.roots :], strict=False), self.roots)
        kept = min(
            (group for group, (origin, place) in splits if place.after < origin.at), default=self.total
        )
        dropped = [place._replace(accepted=0) for place in places[kept:]]
        earliest = (min([place, *dropped], key=lambda p: p.after) for place in places[:kept])
        return Cursor(cluster, tuple(earliest), cursor.since)


class Told:
    """The most groups that any of a consumer's links has been told of."""

    def __init__(self) -> None:
        self.groups, self.cluster, self._lock = Groups(), "", threading.Lock()
        self.undone = False  # The consumer has gone on in another cluster, which lacks one of those splits.

    def hear(self, cluster: str, groups: Groups) -> None:
        with self._lock:
            known = self.groups.origins
            if cluster != self.cluster and groups.origins[: len(known)] != known:
                self.undone = True
            elif groups.total >= self.groups.total:
                self.groups, self.cluster = groups, cluster
