"""Which edge to use, and when to dial, ping and hang up, without I/O. Safety depends on none of it.

It follows "Choosing an edge" in docs/reference/protocol.md. Only silence moves a client: an edge that answers
pings keeps it, however slow the cluster is.
"""

import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

IDLE_PING = 30.0
SMALL_WINDOW = 8192  # More bytes than this may take long to upload, and pings queue behind them.

_MAX_DIALS = 3
_MAX_STRIKES = 3
_RECORD = 16_384
_SLOWEST_BYTE = 0.0004
_REFUSAL_WAITS = (0.05, 10.0, 30.0, 60.0)
# An edge that keeps a connection waiting greets it when the cluster is back, and says so every 5 s.
_MAX_WAITING = _MAX_DIALS - 1
_WAITING_PATIENCE = 15.0


@dataclass(slots=True)
class _Dial:
    began: float
    until: float
    hurried_until: float = math.inf  # For its handshake, if its name has other addresses.
    waited: float | None = None  # How long its handshake took, once its edge has said to wait.

    def due(self) -> float:
        return min(self.until, self.hurried_until)


@dataclass(slots=True)
class _Stream:
    edge: str
    since: float
    quiet_since: float  # The last frame, or the first request after it.
    waiting: bool = False  # Something sent since that frame expects an answer.
    first_ping: float = math.inf  # Of this silence.
    last_ping: float = math.inf
    pings_sent: int = 0  # The latest ping's token.
    unponged: float = math.inf  # When the oldest ping without a pong was sent.
    ping_trip: float = 0.0
    upload: int = 0  # Bytes that the edge is not known to have read, if they are many.
    upload_token: int = 0  # The first pong to show that it has.
    uploaded_at: float = -math.inf
    stall_at: float = math.inf  # When to leave an edge that speaks but answers no request.


class Router:
    """One client's picture of its edges. late returns how long an answer may take without being late."""

    def __init__(self, edges: Sequence[str], late: Callable[[], float]) -> None:
        self._strikes = dict.fromkeys(random.sample(edges, len(edges)), 0)  # Failures since each answered.
        self._late = late
        self._stream: _Stream | None = None
        self._dials: dict[str, _Dial] = {}
        self._next_dial = 0.0
        self._awaiting = False
        # Each sort of failure lengthens only its own next wait.
        self._failures = self._raced = self._slow_dials = self._refusals = 0
        self._silences = self._stalls = self._slow_uploads = self._needless = 0
        self._needless_until = 0.0

    @property
    def edge(self) -> str | None:
        """Name the edge in use."""
        return self._stream.edge if self._stream else None

    def wants(self, edge: str) -> bool:
        """Tell whether the connection to an edge is still of use."""
        return edge == self.edge or edge in self._dials

    def update(self, *, awaiting: bool) -> None:
        """Note whether a request is unanswered."""
        self._awaiting = awaiting
        if self._stream and not awaiting:
            self._stream.upload, self._stream.stall_at = 0, math.inf

    def expired(self, now: float) -> list[str]:
        """Give up the connections that have not answered in time, and return their edges."""
        edges = [edge for edge, dial in self._dials.items() if now >= dial.due()]
        self._slow_dials += len(edges)
        if len(self._dials) == _MAX_DIALS and not edges and now >= self._next_dial:
            edges.append(next(iter(self._dials)))
        if self._stream and now >= self._dead_at(self._stream):
            self._give_up(self._stream, now)
            edges.append(self._stream.edge)
        for edge in edges:
            self.failed(edge, now)
        return edges

    def dial(self, now: float) -> str | None:
        """Return an edge to dial now, if any. That may leave another connection unwanted."""
        if now < self._dial_at():
            return None
        waiting = self._waiting()
        if len(waiting) >= _MAX_WAITING or not self._has_free_edge():
            del self._dials[waiting[0]]  # Even its own address may lead to another edge next time.
        if len(self._dials) == _MAX_DIALS:
            return None
        edge = min((e for e in self._strikes if not self.wants(e)), key=self._strikes.__getitem__)
        self._raced += bool(self._dials)
        self._dials[edge] = _Dial(now, now + _doubled(10, self._slow_dials))
        race = 3 * self._late() if self._stream or self._silences else max(1.5, 6 * self._late())
        self._next_dial = now + _doubled(race, self._raced, 5) * random.uniform(1, 1.25)
        return edge

    def hurry(self, edge: str, seconds: float) -> None:
        """Bound a dial's handshake, doubled after slow dials; or with math.inf, note that it is over."""
        if dial := self._dials.get(edge):
            dial.hurried_until = dial.began + _doubled(seconds, self._slow_dials)

    def told_to_wait(self, edge: str, now: float) -> None:
        """Note that an edge will greet when it can. Others are tried only in case it alone is cut off."""
        dial = self._dials[edge]
        dial.until = now + _WAITING_PATIENCE + self._late()
        if dial.waited is None:
            dial.waited, self._raced = now - dial.began, 0
            self._strike(edge)
            self._refused(now)

    def _refused(self, now: float) -> None:
        wait = min(_doubled(0.05, 2 * self._refusals, 12), 60)
        if self._stream:
            wait = _REFUSAL_WAITS[min(self._refusals, len(_REFUSAL_WAITS) - 1)]
        self._refusals, self._next_dial = self._refusals + 1, now + wait * random.uniform(0.25, 1.5)

    def _waiting(self) -> list[str]:
        return [edge for edge, dial in self._dials.items() if dial.waited is not None]

    def _has_free_edge(self) -> bool:
        return len(self._dials) + bool(self._stream) < len(self._strikes)

    def greeted(self, edge: str, now: float) -> float | None:
        """Take a greeting. If its connection is now the one in use, return a guess at the round trip."""
        dial = self._dials[edge]
        trip = (dial.waited or now - dial.began) / 3
        self._dials.clear()
        self._raced = self._slow_dials = self._refusals = 0
        self._next_dial = now
        if old := self._stream:
            if now >= self._doubt_at(old):
                self._give_up(old, now)
            elif old.upload or max(old.ping_trip, now - old.unponged) < 2 * trip + 0.15:
                self._needless = self._needless + 1 if now < self._needless_until else 1
                self._needless_until = now + 300
                return None
            self._strike(old.edge)
        self._stream = _Stream(edge, now, now)
        return trip

    def failed(self, edge: str, now: float, *, after_handshake: bool = False) -> None:
        """Note that a connection or a dial has ended."""
        self._strike(edge)
        dial = self._dials.pop(edge, None)
        refused = after_handshake and not (dial and dial.waited)
        if self._stream and edge == self._stream.edge:
            if now - self._stream.since > 5:
                self._failures = 0
            self._stream = None
        if self._stream and refused:  # It may be cut off from the replicas, like all the others.
            self._refused(now)
        else:
            wait = min(_doubled(0.05, self._failures, 10), 5)
            self._failures, self._next_dial = self._failures + 1, now + wait * random.uniform(0.25, 1)

    def sent(self, size: int, now: float) -> None:
        """Note requests of so many bytes."""
        stream = self._expect(now)
        if stream.stall_at == math.inf:
            stream.stall_at = now + _doubled(30, self._stalls) * random.uniform(1, 2)
        if size > SMALL_WINDOW or stream.upload:
            stream.upload, stream.upload_token = stream.upload + size, stream.pings_sent + 1

    def may_repeat_at(self) -> float:
        """Say when a repeat would not merely queue behind its first copy."""
        assert self._stream
        return math.inf if self._stream.upload else self._stream.uploaded_at + self._late()

    def heard(self, now: float, *, pong: int | None) -> None:
        """Take a pong, by its token, or else an answer."""
        stream = self._stream
        assert stream
        stream.quiet_since, stream.waiting, stream.first_ping = now, False, math.inf
        self._strikes[stream.edge] = 0
        if pong is None:
            self._failures = self._silences = self._stalls = self._refusals = 0
            for edge in self._waiting():
                del self._dials[edge]
            stream.stall_at, self._next_dial = math.inf, min(self._next_dial, now + self._late())
        elif 0 < pong <= stream.pings_sent:  # Any other token reports the progress of an upload.
            self._silences = min(self._silences, int(self._awaiting))
            if not stream.upload:
                stream.ping_trip = max(now - stream.unponged, 0)
            elif pong >= stream.upload_token:
                stream.upload, stream.uploaded_at = 0, now
            stream.unponged = math.inf

    def ping(self, now: float, *, wanted: bool = False) -> int | None:
        """Return the token of a ping to send now, if any."""
        if not (stream := self._stream) or (not wanted and now < self._ping_at(stream)):
            return None
        if stream.waiting or stream.upload:
            stream.first_ping, stream.last_ping = min(stream.first_ping, now), now
        self._expect(now)
        stream.unponged, stream.pings_sent = min(stream.unponged, now), stream.pings_sent + 1
        return stream.pings_sent

    def deadline(self) -> float:
        """Say when expired, dial or ping is next due."""
        times = [self._dial_at(), *(dial.due() for dial in self._dials.values())]
        if stream := self._stream:
            times += [self._dead_at(stream), self._ping_at(stream)]
        return min(times)

    def _expect(self, now: float) -> _Stream:
        stream = self._stream
        assert stream
        if not stream.waiting and not stream.upload:
            stream.quiet_since, stream.first_ping = now, math.inf
        stream.waiting = True
        return stream

    def _strike(self, edge: str) -> None:
        self._strikes[edge] = min(self._strikes.pop(edge) + 1, _MAX_STRIKES)  # Last among its equals.

    def _give_up(self, stream: _Stream, now: float) -> None:
        if now >= stream.stall_at:
            self._stalls += 1
        else:
            self._silences += 1
        self._slow_uploads = self._slow_uploads + 1 if stream.upload else 0

    def _dial_at(self) -> float:
        if not self._has_free_edge() and not 0 < len(self._waiting()) == len(self._dials):
            return math.inf
        return max(self._next_dial, self._doubt_at(self._stream)) if self._stream else self._next_dial

    def _upload_time(self, stream: _Stream) -> float:
        """An edge's reports of progress may not get through, so a second try gets time for every byte."""
        if self._slow_uploads:
            return _doubled(stream.upload * _SLOWEST_BYTE, self._slow_uploads - 1)
        return min(stream.upload, _RECORD) * _SLOWEST_BYTE

    def _patience(self) -> float:
        return min(_doubled(max(5, 6 * self._late()), self._silences), 60)

    def _dead_at(self, stream: _Stream) -> float:
        at = stream.stall_at if len(self._strikes) == 1 and not stream.upload else math.inf
        if stream.waiting or stream.upload:
            patience = 300 if self._refusals else self._patience()
            at = min(at, stream.quiet_since + patience + self._upload_time(stream))
        return at

    def _doubt_at(self, stream: _Stream) -> float:
        if not self._awaiting:
            return math.inf
        wait = _doubled(self._late(), self._needless if stream.quiet_since < self._needless_until else 0, 5)
        if self._silences:
            wait = max(wait, min(_doubled(2, self._silences, 5), 60))
        if stream.upload:
            return stream.quiet_since + self._late() + wait + self._upload_time(stream)
        return min(stream.stall_at, stream.first_ping + wait)

    def _ping_at(self, stream: _Stream) -> float:
        if not stream.waiting and not stream.upload:
            return stream.quiet_since + IDLE_PING
        if stream.first_ping == math.inf:
            return stream.quiet_since + self._late()
        return stream.last_ping + self._patience() / 6


def _doubled(wait: float, times: int, most: int = 3) -> float:
    return wait * (1 << min(times, most))
