"""Follow a topic prefix in commit order, in each of the cluster's groups."""

import operator
import os
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from types import TracebackType
from typing import Self, TypeVar

from . import wire
from .batches import Batch, Cursor, GroupsError, OtherClusterError, Place, aged
from .connection import load_credential, parse_address
from .groups import Told
from .merge import Merge, OutrankedError
from .reader import Reader, Terms, later_time
from .readlink import MoreGroupsError

_MAX_KEEP_ALIVE = 1500
_MAX_NAME = 128
_MAX_SHARES = 256
_MAX_CLAIMS = 8  # How often a worker claims its share again, after a later holder.

_T = TypeVar("_T")


class Consumer:
    """Reads the topics that begin with prefix. One thread at a time may use it.

    credential is the PEM file of a consumer, or of a gateway that may follow the prefix. name keeps a
    position in the cluster. share is (index, count): one part of the gateways, with a position of its own.

    cursor is a Batch's, for a program that keeps its own position: "" starts at the oldest retained
    record, wherever the named position is. On a cluster of one group, after and cluster are a Batch's
    through and cluster, and do the same. A cluster of several groups refuses a consumer unless it has a
    cursor, or says with all_groups that it commits only cursors.

    since passes over earlier records; a commit passes those that are unread only with skip_unread. If
    records that it has yet to read are gone, skip_released goes on and sets Batch.released, in place of
    TruncatedError. An idle connection stays silent for up to keep_alive seconds.
    """

    def __init__(
        self,
        edges: Sequence[str],
        credential: str | os.PathLike[str],
        prefix: str = "",
        *,
        name: str = "",
        share: tuple[int, int] | None = None,
        cursor: str | None = None,
        all_groups: bool = False,
        after: int | None = None,
        cluster: str = "",
        since: datetime | None = None,
        skip_unread: bool = False,
        keep_alive: float = 210,
        skip_released: bool = False,
    ) -> None:
        if isinstance(edges, str) or not edges:
            raise ValueError('edges is a list of "host:port"')
        if len(prefix.encode()) > wire.MAX_TOPIC or len(name.encode()) > _MAX_NAME:
            raise ValueError("a prefix has at most 255 bytes, and a name 128")
        if not 0.1 <= keep_alive <= _MAX_KEEP_ALIVE:
            raise ValueError(f"keep_alive is from 0.1 to {_MAX_KEEP_ALIVE} seconds, not {keep_alive}")
        if since is not None and since.tzinfo is None:
            raise ValueError("since needs a time zone")
        if share is not None and not 0 <= share[0] < share[1] <= _MAX_SHARES:
            raise ValueError(f"there is no share {share}: they count from 0, up to {_MAX_SHARES} in all")
        if cursor is not None and (after is not None or cluster):
            raise ValueError("a consumer takes a cursor, or else after and cluster, but not both")
        if after is not None:
            after = _commit_number("after", after)
        if share is not None:
            share = (operator.index(share[0]), operator.index(share[1]))
        start = Cursor.parse(cursor or "")
        self._after = None if after is None else Place(after)
        if cursor is not None:
            self._after = (*start.places, Place())[0]
        self._takes_cursor = all_groups or cursor is not None
        self._terms = Terms(
            edges=[parse_address(edge) for edge in edges],
            context=load_credential(credential),
            prefix=prefix,
            name=name,
            cluster=cluster or start.cluster,
            share=share,
            holder=_new_holder() if name else 0,
            since=later_time(since, start.since),
            skip_unread=skip_unread,
            skip_released=skip_released,
            keep_alive=keep_alive,
            met=set(),
            told=Told(),
        )
        # In each group that is known.
        self._start: Sequence[Place | None] = start.places if len(start.places) > 1 else [self._after]
        self._claims = 0  # Of its share, after the first.
        self._source: Reader | Merge = (
            Merge(self._terms, start.places)
            if len(start.places) > 1
            else Reader(self._terms, self._after, (0, 1) if self._takes_cursor else None)
        )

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
        try:
            arrived = self._discovering(lambda: self._source.next(until))
        except OtherClusterError as refusal:
            if isinstance(reader := self._source, Reader):
                refusal.add_cursor(Cursor(reader.links[0].cluster, (reader.place,)), 0)
            raise
        batch = aged(arrived)
        if batch.expired:
            # The cluster must not count a fleet command as delivered whose payload has been taken out here.
            whole = {r.commit for r in arrived.records if not r.expired and r.session == r.commit}
            source = self._source
            for commit in whole.intersection(notice.commit for notice in batch.expired):
                (source if isinstance(source, Reader) else source.reader(batch.group)).note_lapse(commit)
        return batch

    def commit(self, through: int | str, timeout: float | None = 30) -> None:
        """Raise the named position to a cursor, or on one group a commit number. It is safe to repeat.

        One of several groups may have stopped, so it waits only two seconds for each. The consumer goes
        on trying any that has not answered, and flush waits for that. A full disk may decline a cursor
        that would free too little: the consumer offers it again as it reads on, and flush and close wait
        for it. A commit number is always stored before this returns.
        """
        until = _deadline(timeout)
        if not isinstance(through, str):
            through = _commit_number("a position that is no cursor", through)
        cluster, places, _ = Cursor.parse(through) if isinstance(through, str) else ("", (Place(through),), 0)
        self._require_name()

        def attempt() -> None:
            source = self._source
            if cluster in self._terms.left:
                return  # The consumer has gone back to its named positions since.
            if isinstance(source, Reader):
                # A cursor of several groups only serves to find out whether there are several.
                optional = isinstance(through, str) and len(places) == 1
                source.commit(places[0] if len(places) == 1 else Place(), cluster, until, optional=optional)
                if len(places) > 1:
                    raise OtherClusterError(
                        f"the position is of {len(places)} groups, and this cluster has 1"
                    )
            elif isinstance(through, int):
                raise GroupsError(f"the position is of 1 group, and this cluster has {len(source)}")
            elif len(places) == len(source):
                source.commit(places, cluster, until)
            else:
                source.commit(source.groups(len(places), until).fit(places, cluster), cluster, until)

        if places:
            self._discovering(attempt)

    def flush(self, timeout: float | None = 30) -> None:
        """Wait until every group has stored the last cursor that was committed."""
        until = _deadline(timeout)
        self._discovering(lambda: self._source.flush(until))

    def delete_position(self, timeout: float | None = 30) -> None:
        """Remove the named position, with all its shares. It then holds back retention no more."""
        until = _deadline(timeout)
        self._require_name()
        self._discovering(lambda: self._source.delete_position(until))

    def close(self) -> None:
        """Disconnect. The next call connects again.

        It first waits two seconds for a commit that a full disk has declined, and then raises TimeoutError.
        """
        try:
            if isinstance(self._source, Reader):
                self.flush(2)
        finally:
            self._source.close()

    def _require_name(self) -> None:
        if not self._terms.name:
            raise ValueError("the consumer has no named position")

    def _discovering(self, call: Callable[[], _T]) -> _T:
        """Make a call, and again whenever an edge says that there are more groups."""
        while True:
            try:
                return self._claiming(call)
            except MoreGroupsError as found:
                if not self._takes_cursor:
                    raise GroupsError(f"{found}, so give the consumer a cursor, or all_groups=True") from None
            self._regroup()

    def _regroup(self) -> None:
        if (told := self._terms.told).undone:  # Only a consumer that goes by its name meets that.
            self._source.close()
            self._terms = self._terms._replace(told=Told(), left=self._terms.left | {told.cluster})
            if not self._terms.skip_unread:  # The records above the restored position are owed, however old.
                self._terms = self._terms._replace(since=None)
            self._source, self._start = Reader(self._terms, None, (0, 1)), [None]
            return
        groups, source, start = self._terms.told.groups, self._source, list(self._start)
        reached = [source.place] if isinstance(source, Reader) else [place or Place() for place in start]
        groups.fit(reached, self._terms.cluster)
        if len(start) < groups.roots:
            self._start = start * groups.total
            self._source = Merge(self._terms, self._start)
            return
        for origin in groups.since(len(start)):
            parent = start[origin.parent]
            start.append(parent and origin.inherit(parent))
        if isinstance(source, Reader):
            reader, source = source, Merge(self._terms, [])
            source.adopt(reader, self._after)
        source.grow(groups)
        self._source, self._start = source, start

    def _claiming(self, call: Callable[[], _T]) -> _T:
        """Make a call, and again as a later holder while its share is refused."""
        while True:
            try:
                return call()
            except OutrankedError as refusal:
                if self._claims == _MAX_CLAIMS or not refusal.rival:
                    raise
                rival = refusal.rival
            self._source.close()
            self._terms = self._terms._replace(holder=_outbid(self._terms.holder, rival))
            self._source, self._claims = Merge(self._terms, self._start), self._claims + 1


def _commit_number(what: str, value: int) -> int:
    try:
        number = operator.index(value)
    except TypeError:
        raise TypeError(f"{what} is an int, not {value!r}") from None
    if not 0 <= number < 2**64:
        raise ValueError(f"{what} is from 0 to 2**64 - 1, not {number}")
    return number


def _deadline(timeout: float | None) -> float:
    return float("inf") if timeout is None else time.monotonic() + timeout


def _new_holder() -> int:
    """Name a reader of a share. The upper half says when it began, so groups agree which of two stays."""
    return (time.time_ns() // 1_000_000 % 2**32) << 32 | secrets.randbits(32) | 1


def _outbid(holder: int, rival: int) -> int:
    """Return a holder that began just after its rival, and keeps its own random half."""
    return ((rival >> 32) + 1) % 2**32 << 32 | holder % 2**32
