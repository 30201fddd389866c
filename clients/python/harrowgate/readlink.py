"""A consumer's connection, which moves from edge to edge until it is served."""

import contextlib
import functools
import logging
import math
import random
import selectors
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, NoReturn, TypeVar

from . import lookout, rivals, wire
from .batches import OtherClusterError, ReadError
from .clock import real_time
from .connection import HASTY_SECONDS, Connection, EdgeError, WaitedError
from .expiry import Context
from .groups import Groups, Told
from .trickle import Trickle

PATIENCE = 5.0  # Seconds without a byte, beyond the edge's wait, after which a connection counts as dead.
STALE_AFTER = 0.5  # Seconds that an answer may wait for its caller, and still say that it has caught up.

_LOOK_UP_SECONDS = 60.0  # Longer than a resolver takes to try all its name servers.
_MAX_DOUBLING = 5
_LONGEST_DIAL = 40.0  # More than an edge allows a handshake.
_DENIED_AFTER = 2.0  # For so many seconds all edges must know of fewer groups than a cursor has.
_PONG, _ERROR, _CHOOSE, _GROUPS = 6, 7, 27, 28
_BARRED = (4, 5)  # The error codes forbidden and revoked.
_HEADER = struct.Struct("<IBB")

_log = logging.getLogger("harrowgate")
_T = TypeVar("_T")


class RetryError(Exception):
    """This edge cannot answer now."""


class MoreGroupsError(Exception):
    """The cluster has more groups, or other ones, than the link was made for."""


class InterruptedReadError(Exception):
    """Another thread has ended the call."""


class _OutOfTimeError(Exception):
    """The caller's time has ended, and the connection is as good as before."""


class Question(NamedTuple):
    """A request, whose body begins with its id."""

    kind: int
    body: bytes
    answer: int  # The kind of that.
    gist: bytes  # Two questions with the same gist can share an answer.
    wait: float = 0  # For so long the edge may hold the answer back.
    after: int = 0  # The position at which a fetch waits.


@dataclass(slots=True)
class _Asked:
    question: Question
    held_until: float
    sent_at: float  # A real_time.
    answer: bytes | None = None
    left_at: float = math.inf  # When a call last ended without the answer.
    neglected: bool = False


class ReadLink:
    """One thread at a time may use it, and any may interrupt it.

    choice is a group and the number of groups, if its reader takes cursors. A pinned link keeps to
    the cluster that it is given, or else to the first that it meets.
    """

    def __init__(
        self,
        edges: Sequence[tuple[str, int]],
        context: Context,
        *,
        cluster: str,
        pinned: bool,
        choice: tuple[int, int] | None,
        told: Told,
        keep_alive: float,
        lookout_frame: Callable[[float], bytes],
    ) -> None:
        self._edges = random.sample(edges, len(edges))
        self._context, self._pinned, self._choice = context, pinned, choice
        self._keep_alive, self._lookout_frame = keep_alive, lookout_frame
        self.cluster = cluster
        self.fresh = False  # It has connected anew since its reader last cleared this.
        self.trouble = ""  # Why its last attempt failed, if it did.
        self.neglected = False  # Its last answer may have lain unread for over STALE_AFTER.
        self.asked_at = 0.0  # The real_time at which the question of its last answer was sent.
        self._connection: Connection | None = None
        self._incoming = bytearray()  # Part of a frame.
        self._asked: dict[int, _Asked] = {}  # By the kind of the answer.
        self._heard = self._until = 0.0  # When the socket was last ready, and when the present call ends.
        self._silences = self._silent_dials = 0  # The latter are those since an edge last spoke.
        self._dialled = 0.0
        self._quick = False  # The present connection's handshake was, so its edge can be judged by pings.
        self._pinged = self._ponged = self._heard_before_ping = 0.0
        self._mid_frame = False  # Some bytes of a frame have come, if only part of a TLS record.
        # A gateway pays for each byte, and a move discards the unfinished answer.
        self.trickle = Trickle(1 if context.own.rights[0].endswith("/gateway") else len(edges))
        self._lookout: lookout.Lookout | None = None
        self._rivals = rivals.Rivals(context)
        self._interrupted = threading.Event()
        self._foreign = 0
        self._told, self._chosen = told, b""  # The frame that the connection began with.
        self._stranger: tuple[str, int] | None = None  # For _meet_stranger, while that awaits the groups.
        self._deniers, self._denied_since = 0, 0.0  # Edges in a row that have known of too few groups.

    def close(self) -> None:
        """Disconnect. The next call connects again."""
        if self._connection is not None:
            self._connection.socket.close()
        if self._lookout is not None:
            self._lookout.close()
        self._rivals.close()
        self.trickle.clear()
        self._stranger, self._mid_frame = None, False
        self._connection, self._lookout, self._incoming, self._asked = None, None, bytearray(), {}

    def interrupt(self) -> None:
        """End the present call, and every further one until resume."""
        self._interrupted.set()
        if (connection := self._connection) is not None:
            with contextlib.suppress(OSError):
                socket.socket.shutdown(connection.socket, socket.SHUT_RDWR)  # TLS is the other thread's.

    def resume(self) -> None:
        self._interrupted.clear()

    def _check_interrupted(self) -> None:
        if self._interrupted.is_set():
            raise InterruptedReadError

    def insist(self, attempt: Callable[[float], _T], until: float) -> _T:
        """Repeat an attempt, at one edge after another. It is told the seconds that are left.

        If the time ends first, a dial or a request that is under way is kept for the next call.
        """
        pause, warn_at = 0.01, time.monotonic() + PATIENCE
        self._until = max(until, time.monotonic() + 0.01)
        while True:
            try:
                self._check_interrupted()
                self._connect(stay=pause)
                self._check_interrupted()
                result, self.trouble = attempt(max(0.01, until - time.monotonic())), ""
            except _OutOfTimeError as awaited:
                why = self.trouble or "edge {}:{}: {}".format(*self._edges[0], awaited)
                raise TimeoutError(f"no answer in time ({why})") from None
            except (OSError, EdgeError, RetryError, wire.ProtocolError, struct.error) as error:
                witness = self._lookout.witness if self._lookout else None
                dialling = self._connection is not None and self._connection.awaited != 0
                self.close()
                self._check_interrupted()
                paused = isinstance(error, WaitedError)  # At an edge, which would have told of the end.
                if isinstance(error, TimeoutError) and not paused:
                    self._silences, self._silent_dials = self._silences + 1, self._silent_dials + dialling
                self.trouble = trouble = "edge {}:{}: {}".format(*self._edges[0], error)
                if isinstance(error, EdgeError) and error.code in _BARRED:
                    raise ReadError(trouble) from error
            except BaseException:
                self.close()  # An answer may be half read.
                raise
            else:
                return result
            self._edges.append(self._edges.pop(0))
            if witness:
                self._edges.insert(0, self._edges.pop(self._edges.index(witness)))
            if (now := time.monotonic()) >= until:
                raise TimeoutError(f"no answer in time ({trouble})")
            if now >= warn_at:
                _log.warning("the consumer is not being served, and goes on trying: %s", trouble)
                warn_at = now + 60
            if not paused:
                self._interrupted.wait(min(random.uniform(pause / 2, pause), PATIENCE, until - now))
            pause = min(2 * pause, max(2.0, self._keep_alive / 8))

    def _patience(self) -> float:
        """From the second silence on it doubles, to suit a slow link. One more likely means a dead edge."""
        return PATIENCE * (1 << min(max(self._silences - 1, 0), _MAX_DOUBLING))

    def _heard_after(self, seconds: float, kept: int = 0) -> None:
        """Forget the silences, but for so many, that a link which has just been so quick cannot explain."""
        self._silent_dials = 0
        while self._silences > kept and seconds < self._patience() / 4:
            self._silences -= 1

    def _connect(self, stay: float) -> None:
        """Dial, or go on with a dial. It stays for stay seconds at an edge that keeps it waiting."""
        if self._connection is None:
            self._connection, self._heard = Connection(self._edges[0], self._context), time.monotonic()
            self._dialled = self._heard
        connection = self._connection
        if not connection.awaited:
            return
        foreign, self._foreign = self._foreign, 0
        while connection.awaited:
            allowed, waits = min(2 * self._patience(), _LONGEST_DIAL), connection.wait_reason is not None
            why = f"it is waiting for the cluster: {connection.wait_reason!r}" if waits else "no greeting"
            if waits:
                allowed = min(PATIENCE, stay)
                self._heard_after(self._heard - self._dialled)
            elif connection.looking_up:
                allowed, why = max(allowed, _LOOK_UP_SECONDS), "no answer from the name server"
            elif connection.has_alternatives and not connection.opened:
                allowed = min(allowed, HASTY_SECONDS * self._patience() / PATIENCE)
            if rival := self._race(connection, self._heard + allowed):
                connection = rival
                continue
            try:
                if not self._wait(connection.awaited, self._heard + allowed, why):
                    raise (WaitedError if waits else TimeoutError)(why)
            except _OutOfTimeError:
                self._foreign = foreign
                raise
            connection.advance()
        self._rivals.close()
        # An answer may need far longer than a handshake.
        self._heard_after(self._heard - self._dialled, kept=self._silences - self._silent_dials)
        self._quick = self._heard - self._dialled < PATIENCE / 8
        cluster, self.fresh = connection.greeting.cluster.hex(), True
        if self._pinned and self.cluster and cluster != self.cluster:
            if self._choice and self._choice[1] > 1:
                # The cursor to go on from depends on its groups, which a wrong choice has the edge tell.
                self._stranger = cluster, foreign
                connection.outgoing.append(memoryview(frame_of(_CHOOSE, bytes(2))))
                return
            self._meet_stranger(cluster, foreign, Groups(1))
        self.cluster = cluster
        # On one group, the choice only tells an edge of format 5 that the reader could follow a split.
        assert isinstance(connection.socket, ssl.SSLSocket)
        current = connection.socket.selected_alpn_protocol() in wire.PROTOCOLS[:2]
        self._chosen = b""
        if self._choice is not None and (self._choice[1] > 1 or current):
            self._chosen = frame_of(_CHOOSE, bytes(self._choice))
            connection.outgoing.append(memoryview(self._chosen))

    def _race(self, connection: Connection, due: float) -> Connection | None:
        """Dial other edges while a handshake is silent. Return one's connection if it has taken over."""
        if connection.opened or connection.looking_up:
            self._rivals.close()
            return None
        self._check_interrupted()
        others, due = self._edges[1 : 1 + rivals.MOST], min(due, self._until)
        stagger = min(rivals.STAGGER * self._patience() / PATIENCE, PATIENCE)
        while True:
            begun = self._rivals.begun
            dial_at = self._heard + (begun + 1) * stagger if begun < len(others) else math.inf
            if first := self._rivals.race(connection, min(dial_at, due)):
                break
            if dial_at >= due:
                return None
            self._rivals.dial(others[begun])
        if first is connection:
            return None
        self._connection = first
        connection.socket.close()
        turn = self._edges.index(self._rivals.take(first))
        self._edges, self._heard = self._edges[turn:] + self._edges[:turn], time.monotonic()
        return first

    def ask(self, question: Question) -> bytes:
        """Return the answer to a question, which is sent unless an earlier call has left the same one."""
        assert self._connection is not None
        asked = self._asked.get(question.answer)
        if asked is None or asked.question.gist != question.gist:
            asked = self._asked[question.answer] = _Asked(
                question, time.monotonic() + question.wait, real_time()
            )
            self._connection.outgoing.append(memoryview(frame_of(question.kind, question.body)))
        self.neglected = asked.neglected = asked.neglected or time.monotonic() - asked.left_at > STALE_AFTER
        try:
            while asked.answer is None:
                began = time.monotonic()
                try:
                    self._await_bytes(asked)
                finally:
                    if self._mid_frame:
                        self.trickle.waited(time.monotonic() - began)
                self._receive()
                if self._mid_frame and self.trickle.moves(time.monotonic(), len(self._incoming)):
                    raise RetryError("its answers trickle in")
        finally:
            asked.left_at = time.monotonic()
        self._heard_after(asked.left_at - asked.held_until)
        del self._asked[question.answer]
        self.asked_at, self._deniers = asked.sent_at, 0
        return asked.answer

    def _await_bytes(self, asked: _Asked) -> None:
        """Send what is unsent, and wait for input. A long wait has a lookout at other edges."""
        connection = self._connection
        assert connection is not None
        assert isinstance(connection.socket, ssl.SSLSocket)
        connection.flush()
        if connection.socket.pending():
            return
        now = time.monotonic()
        due = max(asked.held_until, self._heard) + self._patience()
        if min(asked.held_until, self._until) - now > lookout.NEEDED_ABOVE and len(self._edges) > 1:
            self._lookout = self._lookout or lookout.Lookout(
                self._edges[1:],
                self._context,
                self._keep_alive,
                lambda wait: self._chosen + self._lookout_frame(wait),
            )
            try:
                self._lookout.watch(connection.socket, asked.question.after, min(due, self._until) - now)
            except TimeoutError:
                if time.monotonic() < self._until:
                    raise
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if connection.outgoing else 0)
        # An edge that waits for a slow replica is as silent as a frozen one, but answers a ping.
        quiet_since, ping_at = max(asked.held_until, self._heard, self._ponged), math.inf
        if self._quick and self._patience() > PATIENCE:
            if self._pinged > quiet_since:
                due = min(due, self._pinged + PATIENCE / 2)
            else:
                ping_at = quiet_since + PATIENCE / 2
        if not self._wait(events, min(due, ping_at), "its answer has yet to come"):
            if due <= ping_at:
                raise TimeoutError("no answer in time")
            self._pinged, self._heard_before_ping = time.monotonic(), self._heard
            connection.outgoing.append(memoryview(wire.ping(0)))
        if len(self._incoming) >= _HEADER.size and self._incoming[_HEADER.size - 1] == asked.question.answer:
            asked.held_until = min(asked.held_until, self._heard)  # It has begun.

    def _wait(self, events: int, due: float, awaited: str) -> bool:
        """Tell whether the socket is ready by a time. Bytes count that are only part of a TLS record."""
        assert self._connection is not None
        self._check_interrupted()
        if (now := time.monotonic()) >= self._until:
            raise _OutOfTimeError(awaited)
        with selectors.DefaultSelector() as selector:
            selector.register(self._connection.socket, events)
            if selector.select(min(due, self._until) - now):
                self._heard = time.monotonic()
                return True
        if self._until < due:
            raise _OutOfTimeError(awaited)
        return False

    def _receive(self) -> None:
        """Read what has come, as far as the end of one frame."""
        assert self._connection is not None
        data = self._incoming
        while len(data) < (size := _frame_size(data)):
            try:
                more = self._connection.socket.recv(size - len(data))
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                self._mid_frame = bool(data) or not self._connection.outgoing  # Or it woke only to send.
                return
            if not more:
                raise ConnectionError("the edge closed the connection")
            data += more
        kind, body, self._incoming = data[_HEADER.size - 1], bytes(data[_HEADER.size :]), bytearray()
        self._mid_frame = False
        self.trickle.received(len(data))
        if kind == _PONG:  # It is no sign of the answer.
            self._ponged, self._heard = time.monotonic(), self._heard_before_ping
        if kind == _ERROR and body:
            raise EdgeError(wire.Error(body[0], body[1:].decode(errors="replace")))
        if kind == _GROUPS and body:
            self._take_groups(Groups.decode(body))
        if (asked := self._asked.get(kind)) and body[:8] == asked.question.body[:8]:
            asked.answer = body

    def _meet_stranger(self, cluster: str, before: int, groups: Groups) -> NoReturn:
        """Leave an edge of another cluster, which follows so many others. One does not speak for the rest."""
        self._foreign = before + 1
        # The edges of a replaced cluster may never answer.
        if self._foreign >= len(self._edges) or self.cluster in self._context.succession.statements:
            why = f"the edges serve cluster {cluster}, not {self.cluster}"
            raise OtherClusterError(why, move=functools.partial(groups.adopt, cluster))
        raise RetryError(f"it serves cluster {cluster}")

    def _take_groups(self, groups: Groups) -> None:
        if self._stranger:
            self._meet_stranger(*self._stranger, groups)
        known, now = self._choice[1] if self._choice else 1, time.monotonic()
        self._told.hear(self.cluster, groups)
        if groups.total > known or self._told.undone:
            raise MoreGroupsError(f"the cluster has {groups.total} groups")
        if groups.total == known:
            return
        # This edge may have yet to hear of a split.
        self._deniers, self._denied_since = self._deniers + 1, self._denied_since if self._deniers else now
        all_deny = self._told.groups.total < known and self._deniers >= len(self._edges)
        if all_deny and now >= self._denied_since + _DENIED_AFTER:
            raise OtherClusterError(f"the cursor is of {known} groups, and this cluster has {groups.total}")
        raise RetryError(f"it knows of {groups.total} groups, not {known}")


def _frame_size(start: bytearray) -> int:
    """Return the size of the frame that begins so, or of its header until that is whole."""
    if len(start) < _HEADER.size:
        return _HEADER.size
    length, version, _ = _HEADER.unpack_from(start)
    if version != wire.VERSION or not 2 <= length <= wire.MAX_FRAME_FROM_EDGE:
        raise wire.ProtocolError(f"a frame of version {version} and length {length}")
    return _HEADER.size + int(length) - 2


def frame_of(kind: int, body: bytes) -> bytes:
    return _HEADER.pack(len(body) + 2, wire.VERSION, kind) + body
