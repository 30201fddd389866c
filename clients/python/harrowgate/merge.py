"""Read all of a cluster's groups through one cursor, with a thread for each wait."""

import math
import threading
import time
from collections.abc import Callable, Sequence

from .batches import Batch, Cursor, FencedError, OtherClusterError, Place
from .groups import Groups
from .monitor import Monitor
from .reader import Reader, Terms
from .readlink import STALE_AFTER, InterruptedReadError, MoreGroupsError

_STOPPED_AFTER = 2.0  # Seconds that a commit, or the first batch, waits for one group.
_LONGEST_WAIT = 2.0  # A group's silence delays the word that all have caught up.


class OutrankedError(FencedError):
    """A later holder has refused the open of a share, before the merge had done anything for its caller.

    Every open gives way to a later holder, or two workers that start together could each fence the other
    in some group. That holder may only have had a clock that was ahead, so the consumer claims again.
    """

    def __init__(self, message: str, rival: int = 0) -> None:
        super().__init__(message)
        self.rival = rival  # That holder, or 0 if the refusal had another cause.


class _Part:
    """One group's reader, and what the merge knows of it."""

    def __init__(self, reader: Reader, place: Place | None) -> None:
        self.reader = reader
        self.place = place  # After the last batch that was taken. None stands for the named position.
        self.placed = False  # That place is from an answer, and so takes account of since.
        self.batch: Batch | None = None  # Read, and not yet taken.
        self.arrived = 0.0  # When that was.
        self.error: Exception | None = None  # Ends the reading.
        self.caught_up = False  # It has said so since the merge last did.
        self.ever_caught_up = False
        # Once that word has gone stale, it is asked for again only while the caller waits. Or else
        # every answer would lie too long for a caller that takes time over each batch.
        self.doubts = False
        self.recheck_by = 0.0  # Until when the answer is then awaited before other groups' batches.
        self.reading = self.storing = self.settled = False
        self.wanted = self.stored = Place()  # For the named position.
        self.cluster = ""  # Of wanted.
        self.storing_since = 0.0
        self.yields_until = 0.0  # As far after the end of its last commit as that took.
        self.refusal: Exception | None = None  # Of the last commit.


class Merge:
    """One thread at a time may use it. Times are monotonic deadlines."""

    def __init__(self, terms: Terms, after: Sequence[Place | None]) -> None:
        self._terms = terms = terms._replace(keep_alive=min(terms.keep_alive, _LONGEST_WAIT))
        self._parts = [_Part(Reader(terms, at, (group, len(after))), at) for group, at in enumerate(after)]
        self._named, self._shared = bool(terms.name), bool(terms.share)
        self._begun = False  # It has given a batch, or has taken a commit.
        self._changed = Monitor()
        self._threads: list[threading.Thread] = []
        self._turn = 0
        self._open_by = math.inf  # When the reading may begin, though a group has not answered.
        self._fenced: FencedError | None = None
        self._seeking = terms.since is not None  # Its cursor has yet to say where since lies.
        self._seek_by = math.inf  # When it goes on, though a group has not said that.

    def __len__(self) -> int:
        return len(self._parts)

    def reader(self, group: int) -> Reader:
        return self._parts[group].reader

    def adopt(self, reader: Reader, start: Place | None) -> None:
        """Take over from the reader of a cluster's only group, which began at start. grow must follow."""
        part = _Part(reader, reader.place if reader.opened else start)
        part.wanted, reader.kept = reader.kept or Place(), None
        self._parts, self._begun = [part], reader.opened
        self._seeking = self._seeking and not reader.place.after
        part.placed = reader.place.after > (start or reader.named).after

    def grow(self, groups: Groups) -> None:
        """Go on in the groups that splits have made, too."""
        self.close()
        if self._fenced:
            raise self._fenced
        for group, part in enumerate(self._parts):
            if part.batch is not None:  # It may have records that a new group will now serve.
                part.reader.unread()
            part.reader = part.reader.heir(self._terms, (group, groups.total))
            part.batch, part.caught_up = None, False
            part.error, part.refusal = (
                None if isinstance(error, MoreGroupsError) else error for error in (part.error, part.refusal)
            )
        for origin in groups.since(len(self)):
            parent = self._parts[origin.parent]
            reader = parent.reader.heir(self._terms, (len(self), groups.total), origin)
            part = _Part(reader, parent.place and origin.inherit(parent.place))
            part.wanted, part.stored = origin.inherit(parent.wanted), origin.inherit(parent.stored)
            part.cluster, part.placed = parent.cluster, parent.placed
            self._parts.append(part)

    def groups(self, least: int, until: float) -> Groups:
        """Return the groups, and ask unless so many are known. Raise MoreGroupsError if it must grow."""
        if self._terms.told.groups.total < least:
            self._parts[0].reader.commit(Place(), "", until)  # It moves nothing, and the edge tells.
        if (groups := self._terms.told.groups).total > len(self):
            raise MoreGroupsError(f"the cluster has {groups.total} groups")
        return max(groups, Groups(len(self)))

    def next(self, until: float) -> Batch:
        with self._changed:
            while True:
                for group, part in enumerate(self._parts):
                    if isinstance(part.error, OtherClusterError):
                        part.error.add_cursor(self._cursor(part.reader.links[0].cluster), group)
                    if part.error is not None:
                        raise part.error
                    if part.doubts:
                        part.doubts, part.recheck_by = False, time.monotonic() + _STOPPED_AFTER
                        part.reader.hurry()
                    self._read(part)
                recheck_by = max(part.recheck_by for part in self._parts)
                rechecked = any(part.recheck_by and part.batch for part in self._parts)
                if not rechecked and time.monotonic() < min(recheck_by, until):
                    self._changed.wait(min(recheck_by, until) - time.monotonic())
                    continue
                now = time.monotonic()
                if self._is_open() and self._is_placed() and (batch := self._take()) is not None:
                    return batch
                self._wait(until, min(due for due in (self._open_by, self._seek_by, math.inf) if due > now))

    def commit(self, through: Sequence[Place], cluster: str, until: float) -> None:
        """Raise the named position in every group that answers in good time. The others go on trying."""
        with self._changed:
            for part, wanted in zip(self._parts, through, strict=True):
                part.wanted, part.cluster, part.refusal = wanted, cluster, self._fenced
                self._store(part)
            while awaited := self._awaited(time.monotonic() - _STOPPED_AFTER):
                self._wait(until, min(part.storing_since for part in awaited) + _STOPPED_AFTER)
            self._begun = True

    def flush(self, until: float) -> None:
        with self._changed:
            for part in self._parts:
                self._store(part)
            while self._awaited(-math.inf):
                self._wait(until)

    def delete_position(self, until: float) -> None:
        self.close()
        for part in self._parts:
            part.reader.delete_position(until)

    def close(self) -> None:
        """Stop every thread and disconnect. The next call starts them again."""
        links = [link for part in self._parts for link in part.reader.links]
        for link in links:
            link.interrupt()
        while running := [thread for thread in self._threads if thread.is_alive()]:
            running[0].join()
        for link in links:
            link.close()
            link.resume()

    def _is_open(self) -> bool:
        """Tell whether every group has the named position. One that lacks it could release records.

        A reader that goes by its name also waits a little for each group, since its cursors need them all.
        So does that of a share, which any group may refuse.
        """
        if not all(part.reader.opened for part in self._parts):
            if any(part.reader.everywhere for part in self._parts):
                waits = self._shared or any(part.place is None for part in self._parts)
                self._open_by = min(self._open_by, time.monotonic() + _STOPPED_AFTER * waits)
            return time.monotonic() >= self._open_by
        for part in self._parts:
            self._store(part)
        return True

    def _is_placed(self) -> bool:
        """Hold the first batch back until each group has said where since lies, or seems stopped."""
        if not self._seeking:
            return True
        first = [(part, part.batch) for part in self._parts if part.batch is not None]
        if first:
            self._seek_by = min(self._seek_by, time.monotonic() + _STOPPED_AFTER)
        if len(first) < len(self) and time.monotonic() < self._seek_by:
            return False
        losses = [batch.may_have_missed for _, batch in first if batch.released]
        for part, batch in first:
            before = batch.records[0].commit - 1 if batch.records else batch.through
            part.place = Cursor.parse(batch.cursor).places[0]._replace(accepted=batch.accepted).at(before)
            part.placed = True
            if losses:  # Whichever batch is taken first passes them all.
                part.batch = batch._replace(released=True, may_have_missed=all(losses))
        self._seeking = False
        return True

    def _take(self) -> Batch | None:
        """Serve the groups in turn. A recheck goes first while it is fresh, and costs nobody a turn."""
        since = time.monotonic() - STALE_AFTER
        first = [group for group, part in enumerate(self._parts) if part.recheck_by and part.arrived > since]
        for group in first + [(self._turn + 1 + step) % len(self) for step in range(len(self))]:
            part = self._parts[group]
            if (batch := part.batch) is None or (group not in first and self._yields(part)):
                continue
            if group not in first:
                self._turn = group
            self._begun = True
            # The first to catch up speaks of when the reading started, which stays true.
            stale = part.ever_caught_up and part.arrived <= since
            if batch.caught_up and not stale:
                part.caught_up = part.ever_caught_up = True
            part.doubts, part.recheck_by = batch.caught_up and not part.caught_up, 0.0
            part.batch, part.place, part.placed = None, Cursor.parse(batch.cursor).places[0], True
            if not part.doubts:
                self._read(part)
            caught_up = all(other.caught_up for other in self._parts)
            for other in self._parts:
                other.caught_up = other.caught_up and not caught_up
            cursor = str(self._cursor(batch.cluster))
            writer = self._terms.told.groups.writer(group, batch.through) if batch.records else group
            return batch._replace(
                caught_up=caught_up, cursor=cursor, group=writer, served_by=group, groups=len(self)
            )
        return None

    def _yields(self, part: _Part) -> bool:
        """Tell whether another group goes first, so that slow commits do not set every group's pace."""
        return time.monotonic() < part.yields_until and any(
            other.batch is not None and other.yields_until < part.yields_until for other in self._parts
        )

    def _cursor(self, cluster: str) -> Cursor:
        """Return the place after the batches that have been taken."""
        places = tuple(p.reader.named if p.place is None else p.place for p in self._parts)
        return Cursor(cluster, places, 0 if all(p.placed for p in self._parts) else self._terms.since or 0)

    def _awaited(self, since: float) -> list[_Part]:
        """Return the parts whose commits are under way and began after a time, or raise a refusal."""
        for part in self._parts:
            if part.refusal is not None:
                raise part.refusal
        return [part for part in self._parts if part.storing and part.storing_since > since]

    def _wait(self, until: float, wake_at: float = math.inf) -> None:
        now = time.monotonic()
        if now >= until:
            troubles = (
                f"group {group}: {link.trouble}"
                for group, part in enumerate(self._parts)
                for link in part.reader.links
                if link.trouble
            )
            raise TimeoutError(f"no answer in time ({next(troubles, 'no group has failed')})")
        self._changed.wait(min(until, wake_at, now + threading.TIMEOUT_MAX / 2) - now)

    def _read(self, part: _Part) -> None:
        def work() -> None:
            batch = part.reader.next(math.inf)
            part.arrived, part.batch = time.monotonic(), batch

        def done(error: Exception | None) -> None:
            part.reading, part.error = False, part.error or error

        if not part.reading and part.batch is None:
            part.reading = True
            self._spawn(part, work, done)

    def _store(self, part: _Part) -> None:
        """Begin the part's next change to the named position, unless one is under way."""
        wanted, cluster = part.wanted, part.cluster
        settles = self._named and not part.settled and all(other.reader.opened for other in self._parts)

        def work() -> None:
            if settles and not part.reader.everywhere:
                part.reader.settle(math.inf)
            part.settled = part.settled or settles
            if wanted != part.stored:
                part.reader.commit(wanted, cluster, math.inf)
                part.stored = wanted

        def done(error: Exception | None) -> None:
            outdated = (wanted, cluster) != (part.wanted, part.cluster)  # A later commit has its own outcome.
            part.storing, part.refusal = False, self._fenced or (None if outdated else error)
            now = time.monotonic()
            part.yields_until = now + min(now - part.storing_since, _STOPPED_AFTER)
            if outdated and (error or part.stored == wanted):
                self._store(part)

        if not part.storing and part.refusal is None and (settles or wanted != part.stored):
            part.storing, part.storing_since = True, time.monotonic()
            self._spawn(part, work, done)

    def _spawn(self, part: _Part, work: Callable[[], None], done: Callable[[Exception | None], None]) -> None:
        """Run work on a thread, and then done with the merge locked. An interruption is no error."""

        def run() -> None:
            failure: Exception | None = None
            try:
                work()
            except InterruptedReadError:
                pass
            except Exception as error:  # noqa: BLE001 (the caller's thread raises it)
                failure = error
            with self._changed:
                done(failure)
                if isinstance(failure, FencedError):
                    if not self._begun and not part.reader.opened:
                        failure = OutrankedError(str(failure), part.reader.rival)
                    self._give_up(self._fenced or failure)
                self._changed.notify_all()

        thread = threading.Thread(target=run, name="harrowgate consumer", daemon=True)
        thread.start()
        self._threads = [*(other for other in self._threads if other.is_alive()), thread]

    def _give_up(self, fenced: FencedError) -> None:
        """Keep a fenced reader from opening the share in a group that was stopped, after its successor."""
        self._fenced = fenced
        for part in self._parts:
            part.error = part.refusal = fenced
            for link in part.reader.links:
                link.interrupt()
