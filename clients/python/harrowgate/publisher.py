"""The "Publishing" section of docs/reference/protocol.md, without I/O: its caller gives frames and time."""

import math
import random
from collections import deque
from dataclasses import dataclass, field

from . import receipts, wire
from .clock import ClusterClock
from .outcomes import (
    Ack,
    DidNotRunError,
    LateError,
    MayHaveRunError,
    Outcome,
    RefusedError,
    TimeUnknownError,
    WriteError,
)
from .timers import Backoff, RoundTrip
from .voucher import Voucher
from .wire import Result, Tenure

TURN_WRITES = 64
TURN_SECONDS = 0.25
# For 5 s after an answer no other program can take the credential over. The next write needs some of that.
STANDING_SECONDS = 4.0
UNUSED_STANDING_SECONDS = 0.25  # A session that has run nothing holds no other program off.
WARY_SECONDS = 60.0  # No write rides for so long after the cluster has forgotten a since on which some did.
SLOW_TRIP_SECONDS = 1.0
MAX_RETRIES = 2

_RELEASED = wire.Write(0, b"")
_RIVAL = "another client is using this credential"
_LOST_HISTORY = "the cluster has started from old copies of its disks"
_FINAL = (Result.APPLIED, Result.REPLAYED, Result.ALREADY_APPLIED, Result.REFUSED)
_REFUSALS = {
    1: "the credential has no right to the topic",
    2: "there is no room for a new topic",
    5: "commits are slow, and too little time was left to store it by its deadline",
}
_REFUSED_LATE = 3
_REFUSED_TIME_UNKNOWN = 4
_EXPIRED = 1  # A deadline that has passed whatever the cluster's clock says.
_EXTRAS_FORMAT = 5  # The first with headers and expiries.
_OLD_CLUSTER = "headers and expiries need cluster format 5, and the cluster has yet to turn to it"
_LATE = "its deadline has passed"
_TIME_UNKNOWN = "the time is unknown, so its deadline cannot be judged"


@dataclass(slots=True, eq=False)
class Entry:
    """One write, from its acceptance to its outcome."""

    write: wire.Write
    tag: int = 0
    due: float = math.inf  # The real_time after which it must not run.
    deadline: int = 0  # The same on the cluster's clock, once the write has been numbered.
    early_by: float = 0.0  # The most by which that may lie before due.
    expires_at: float = math.inf  # The real_time from which no gateway is to be given it.
    expiry: int = 0  # The same on the cluster's expiry clock, once the write has been numbered.
    reply: Outcome | None = None  # Held back until all earlier writes are finished.
    outcome: Outcome | None = None
    sent_once_at: float | None = None
    offered: bool = False  # It has been sent, under whichever nonce.
    copies: int = 0  # Those sent under its present number, less those that an edge has dropped.
    reported: bool = False
    retries: int = 0  # After a refusal as late that came while it still had time.


@dataclass(slots=True)
class _Session:
    registration: wire.Registration
    writes_may_ride: bool
    answered_at: float
    asks_tag: bool  # It began after the latest question for the last tag.
    began: float
    rides_until: float  # Until it has a number, writes join it only before this.
    sent_once: bool = True  # No write of it has been repeated, or sent under an earlier nonce.
    dropped: int = 0  # Copies of writes that went with its registration.
    number: int = 0
    done: int = 0
    digest: int = 0
    in_flight: deque[Entry] = field(default_factory=deque)
    sent: int = 0  # How many of in_flight have gone out since the last repeat.
    yielded: bool = False  # It has no lease, and needs no close.
    used_at: float | None = None  # When its last submit was sent.
    confirming: bool = False  # Its writes wait for the answer to a submit without any.
    pressure: bool = False
    turn_ends_at: float = math.inf
    last_request: float = math.inf


class Publisher:
    """Carries a queue of writes through as many sessions as it takes."""

    def __init__(self, window: int) -> None:
        self.waiting: deque[Entry] = deque()  # No copy of these can run.
        self.round_trip = RoundTrip(0)
        self.leaving = False  # Close, and see that the cluster knows, once the queue is empty.
        self.obstacle = ""  # Why the cluster last said to wait.
        self.unreported = 0  # Writes that failed without their caller being told.
        self.last_error: WriteError | None = None
        self.asking_tag = False  # The next registration is to bring last_tag.
        self.last_tag: wire.LastTag | None = None
        self._clock = ClusterClock()
        self._takes_extras = False  # The cluster is known to take headers and expiries.
        self._window = window
        self._cluster = b""
        self._lease = 0.0
        self._seen = 0
        # The commit number at which this client was last known to have its credential's latest session,
        # and until when writes may rely on that. Later, the cluster might be unable to say that a write
        # had never run: other programs may have used up the receipts, or it may have been restored.
        self._standing = 0
        self._standing_until = -math.inf
        self._voucher = Voucher()
        self._unknown_at = -math.inf
        self._lapsed = False  # The last session was granted, and yielded before it could write.
        self._stay = math.inf  # How long an idle session that has yielded will last.
        self._finished = wire.NO_NONCE
        self._unconfirmed_close = 0
        self._session: _Session | None = None
        self._backoff = Backoff(0.01, 1)
        self._holding = False
        self._repeat_at = math.inf
        self._repeated_at = -math.inf

    def __len__(self) -> int:
        """Count the unfinished writes."""
        return len(self.waiting) + (len(self._session.in_flight) if self._session else 0)

    def has_work(self) -> bool:
        """Tell whether there is anything to say to an edge."""
        if self._session and (self.leaving or self._session.in_flight or not self._session.yielded):
            return True
        return bool(self.waiting or (self._unconfirmed_close if self.leaving else self.asking_tag))

    def unfinished(self) -> list[Entry]:
        """List the unfinished writes."""
        return [*(self._session.in_flight if self._session else ()), *self.waiting]

    def ask_tag(self) -> None:
        """Ask for last_tag. Only a registration that is drawn from now on can answer."""
        self.asking_tag, self.last_tag = True, None
        if self._session:
            self._session.asks_tag = False

    def awaits_answer(self) -> bool:
        return self._repeat_at < math.inf

    def deadline(self) -> float:
        """Say when poll is next due, if nothing arrives first."""
        if self.awaits_answer():
            return self._repeat_at
        if self._clock.asked_at is not None:
            return self._clock.asked_at + self.round_trip.timeout()
        if self._session and not self._session.yielded:
            return self._session.answered_at + self._lease / 3
        return math.inf

    def connected(self, greeting: wire.Greeting, round_trip: float, now: float) -> None:
        if greeting.cluster != self._cluster:
            self._abandon("the edge now serves another cluster")
            self._cluster, self._seen = greeting.cluster, 0
            self._finished, self._unconfirmed_close, self._lapsed = wire.NO_NONCE, 0, False
        self._clock.forget()  # The cluster may have been restarted or restored.
        self._lease, self._takes_extras = greeting.lease / 1000, greeting.format >= _EXTRAS_FORMAT
        self.round_trip = RoundTrip(round_trip)
        self._seen, self._standing_until = max(self._seen, greeting.commit), -math.inf
        if self._session:
            self._session.rides_until = -math.inf
        if not self._holding:
            self._repeat(now)

    def ponged(self, pong: wire.Pong, now: float) -> None:
        self._seen = max(self._seen, pong.commit)
        if pong.expiry_clock:
            self._takes_extras = True
        elif self._clock.asked_at is not None:
            while self.waiting and (
                self.waiting[0].write.has_headers or self.waiting[0].expires_at < math.inf
            ):
                self._finish(self.waiting.popleft(), RefusedError(_OLD_CLUSTER))
        self._clock.read(pong.clock, now, pong.expiry_clock)

    def _stamps(self, entry: Entry, now: float) -> tuple[int, int] | None:
        """Return a write's deadline and expiry on the cluster's clocks, or None if it must await a pong."""
        deadline = self._clock.at(entry.due, now) if entry.due < math.inf else 0
        expiry = self._clock.expiry_at(entry.expires_at, now) if entry.expires_at < math.inf else 0
        if deadline is None or expiry is None or (entry.write.has_headers and not self._takes_extras):
            return None
        return deadline, expiry

    def asks_clock(self, now: float) -> bool:
        """Tell whether to send a ping now, for the cluster's time."""
        clock = self._clock
        if not self.waiting or self._stamps(self.waiting[0], now):
            clock.asked_at = None
        elif clock.asked_at is None or now >= clock.asked_at + self.round_trip.timeout():
            clock.ask(now)
            return True
        return False

    def expires_at(self) -> float:
        """Say when expire is next due."""
        return min((entry.due for entry in self.waiting), default=math.inf)

    def expire(self, now: float) -> None:
        """Refuse the writes that cannot have run, and never may."""
        for entry in [e for e in self.waiting if now >= e.due]:
            self.waiting.remove(entry)
            self._finish(entry, LateError(_LATE))

    def give_up(self, entry: Entry, cause: str) -> bool:
        """Withdraw a write, unless a copy of it may run."""
        self._take_back()
        if entry not in self.waiting:
            return False
        self.waiting.remove(entry)
        self._finish(entry, DidNotRunError(cause))
        return True

    def report(self, entry: Entry) -> None:
        """Note that the write's caller has been given an error for it."""
        if not entry.reported and entry.outcome:
            self.unreported -= 1
        entry.reported = True

    @property
    def rivalled(self) -> bool:
        """Tell whether its writes wait for another client of the credential."""
        return self.obstacle == _RIVAL

    def stop(self, cause: str) -> None:
        """Finish every write, by what is known of it."""
        self._take_back()
        self._abandon(cause)
        while self.waiting:
            self._finish(self.waiting.popleft(), DidNotRunError(cause))

    def poll(self, now: float) -> list[bytes]:
        """Return the frames to send now."""
        if now >= self._repeat_at:
            if not self._holding:
                self.round_trip.timed_out()
            self._repeat(now)
        if self._holding:
            return []
        frames = []
        if (session := self._session) and self._should_close(session, now):
            self._unconfirmed_close = session.number
            self._forget()
            if not session.yielded:
                frames.append(wire.close(session.number, quiet=True))
        elif session and self._has_outlived_standing(session, now):
            self._unconfirmed_close = session.number
            self._forget()  # The next registration takes over its slot.
        if (self.waiting or self.asking_tag) and not self._session:
            self._session = self._begin(now)
        request = self._submit(self._session, now) if self._session else self._goodbye()
        if request and not self.awaits_answer():
            self._repeat_at = now + self.round_trip.timeout()
        return frames + request

    def _begin(self, now: float) -> _Session:
        since, rides_until = self._seen, -math.inf
        if now < self._standing_until and (self._lapsed or now - self._unknown_at > WARY_SECONDS):
            # With a higher since, the writes could wait behind another program while it uses up the receipts.
            since, rides_until = self._standing, self._standing_until
        if self._relies_on_voucher(now):
            # Later writes follow only while the answer is not yet due, so that an outage leaves them unsent.
            since, rides_until = self._voucher.since, max(rides_until, now + max(self.round_trip.mean, 0.01))
        self._lapsed = False
        registration = wire.Registration(
            self._voucher.nonce(), since, self._window, self._finished, self._tenure()
        )
        return _Session(registration, now < rides_until, now, self.asking_tag, now, rides_until)

    def _relies_on_voucher(self, now: float) -> bool:
        """A write that has been sent before does not: after a salvage it would end as unknown."""
        return self._voucher.holds(now) and bool(self.waiting) and not self.waiting[0].offered

    def _has_outlived_standing(self, session: _Session, now: float) -> bool:
        """Tell whether a new registration is quicker than a session that must first be confirmed."""
        idle = session.number != 0 and not session.in_flight and not session.confirming
        return idle and now >= self._standing_until and self._relies_on_voucher(now)

    def _tenure(self) -> Tenure:
        slow = self.round_trip.mean > max(SLOW_TRIP_SECONDS, self._stay)
        return Tenure.LEASE_OR_YIELD if slow or len(self.waiting) > self._window else Tenure.YIELD

    def _may_have_yielded(self, session: _Session, now: float) -> bool:
        """Tell whether another write might find the slot gone, and so need a second round trip."""
        if session.used_at is None or (session.number and not session.yielded):
            return False
        return now - session.used_at >= self._stay * (0.9 if session.in_flight else 0.5)

    def _should_close(self, session: _Session, now: float) -> bool:
        if session.in_flight or not session.number or (session.confirming and self.waiting):
            return False
        if self.waiting or self.asking_tag:
            return not self._may_number(session, now)
        if session.yielded:
            return self.leaving
        return session.pressure or self.leaving or now >= session.answered_at + self._lease / 3

    def _may_number(self, session: _Session, now: float) -> bool:
        return (
            (session.number != 0 or now < session.rides_until)
            and not self.asking_tag
            and len(session.in_flight) < self._window
            and not self._may_have_yielded(session, now)
            and now < min(session.answered_at + self._lease, session.turn_ends_at)
            and session.done + len(session.in_flight) < session.last_request
        )

    def _submit(self, session: _Session, now: float) -> list[bytes]:
        if session.number and self.waiting and not session.in_flight and now >= self._standing_until:
            session.confirming |= self._clock.asked_at in (None, now)  # Or else it follows the pong.
        while self.waiting and not session.confirming and self._may_number(session, now):
            if (stamps := self._stamps(entry := self.waiting[0], now)) is None:
                break
            (entry.deadline, entry.expiry), entry.sent_once_at = stamps, now
            if entry.deadline:
                entry.early_by = self._clock.early_by(entry.due)
            session.sent_once, entry.offered = session.sent_once and not entry.offered, True
            entry.copies = 0
            session.in_flight.append(self.waiting.popleft())
        unsent = [
            wire.marked(
                entry.write, entry.tag, _EXPIRED if now >= entry.due else entry.deadline, entry.expiry
            )
            for entry in list(session.in_flight)[session.sent :]
        ]
        if not unsent and ((session.number and not session.confirming) or self.awaits_answer()):
            return []
        first = session.done + session.sent + 1
        for entry in list(session.in_flight)[session.sent :]:
            entry.copies += 1
        session.sent, session.used_at = len(session.in_flight), now
        asked = session.registration._replace(asks_tag=self.asking_tag and session.asks_tag)
        return list(wire.submit(session.number or asked, first, unsent))

    def _goodbye(self) -> list[bytes]:
        if self.leaving and self._unconfirmed_close and not self.awaits_answer():
            self._voucher = Voucher()  # So a late copy of the close takes no later voucher away.
            return [wire.close(self._unconfirmed_close, quiet=False, last=True)]
        return []

    def _repeat(self, now: float) -> None:
        self._holding, self._repeat_at, self._repeated_at = False, math.inf, now
        if self._session:
            self._session.sent, self._session.sent_once = 0, False
            for entry in self._session.in_flight:
                entry.sent_once_at = None

    def _hold(self, until: float) -> None:
        """Send nothing until then, and then repeat."""
        self._holding, self._repeat_at = True, until

    def _wait(self, answer: wire.Answer, now: float) -> None:
        self.obstacle = _RIVAL if answer.taken else "the cluster has no room for now"
        if not self._holding:
            self._hold(now + max(answer.retry_after / 1000, self._backoff.next()) * random.uniform(1, 1.5))

    def answered(self, answer: wire.Answer, now: float) -> None:
        self._seen = max(self._seen, answer.commit, answer.session)
        session = self._session
        if session is None:
            if answer.result is Result.CLOSED and answer.session == self._unconfirmed_close:
                self._unconfirmed_close, self._repeat_at = 0, math.inf
        elif _concerns(answer, session):
            if self.asking_tag and session.asks_tag and answer.last_tag:
                self.asking_tag, self.last_tag = False, answer.last_tag
            self._voucher.hear(answer, session.began)
            if answer.result is Result.INVALID:  # The log has never reached the since.
                self._lose_history(session, answer.refused_for / 1000, now)
                self._seen = answer.commit
            elif answer.refused_for:
                self._lose_history(session, answer.refused_for / 1000, now)
            elif answer.result in (Result.REGISTERED, Result.OK):
                self._take_replies(session, answer, now)
                if answer.ended and self._session:
                    self._end(session, answer.receipt, {}, now)
            elif answer.result in (Result.STALE, Result.SESSION_ENDED):
                kept = {n: _outcome(reply) for n, reply in enumerate(answer.replies, answer.first)}
                self._end(session, answer.receipt, kept, now)
            elif answer.result is Result.GAP:
                self._fill_gap()
            elif answer.result is Result.RETRY_LATER:
                self._wait(answer, now)

    def dropped(self, word: wire.Dropped) -> None:
        """Writes of which every copy is dropped wait again, so that their callers can still withdraw them."""
        if not (session := self._session):
            return
        if not session.number and word.nonce == session.registration.nonce:
            session.dropped += word.writes
            if session.dropped == sum(entry.copies for entry in session.in_flight):
                self.waiting.extendleft(reversed(session.in_flight))
                self._standing_until = -math.inf
                self._forget()
        elif session.number and word.session == session.number:
            for number, entry in enumerate(session.in_flight, session.done + 1):
                entry.copies -= word.first <= number < word.first + word.writes
            if not word.full:  # A full disk answers a keep-alive, so it is of no use to ask it first.
                self._take_back()

    def _take_back(self) -> None:
        """Have a session's writes give their numbers back, if every copy of them all has been dropped."""
        session = self._session
        if session and session.in_flight and not any(entry.copies for entry in session.in_flight):
            self.waiting.extendleft(reversed(session.in_flight))
            session.in_flight.clear()
            session.sent, session.confirming = 0, True
            self._standing_until, self._holding, self._repeat_at = -math.inf, False, math.inf

    def _take_replies(self, session: _Session, answer: wire.Answer, now: float) -> None:
        if session.confirming and self._lost_requests(session, answer):
            self._forget()
            return
        granted, session.confirming = not session.number or session.confirming, False
        life = STANDING_SECONDS if session.done or answer.replies else UNUSED_STANDING_SECONDS
        self._standing, self._standing_until = max(answer.commit, answer.session), now + life
        session.number, session.answered_at, session.pressure = answer.session, now, answer.pressure
        session.yielded = answer.yielded or answer.ended
        if session.yielded:
            self._stay = answer.stay / 1000
        self._unconfirmed_close = 0  # A credential has one session, so the last one is over.
        if not answer.pressure:
            session.turn_ends_at = session.last_request = math.inf
        elif session.turn_ends_at == math.inf:
            session.turn_ends_at = now + TURN_SECONDS
            session.last_request = session.done + len(session.in_flight) + TURN_WRITES

        not_final = self._record(session, answer, now)
        if Result.CONFLICT in not_final or Result.STALE in not_final:
            self._abandon("another client has used this session's request numbers")
            return
        progressed = self._finish_answered(session, now)
        if progressed or granted:
            self.obstacle = ""
            self._backoff.reset()
            if self._holding and granted:
                self._repeat(now)
            elif not session.in_flight:
                self._holding, self._repeat_at = False, math.inf
            elif not self._holding:
                self._repeat_at = now + self.round_trip.timeout()
        if Result.RETRY_LATER in not_final:
            self._wait(answer, now)
        elif Result.GAP in not_final and self._lost_requests(session, answer):
            self._abandon(_LOST_HISTORY)
        elif Result.GAP in not_final:
            self._fill_gap()

    def _lost_requests(self, session: _Session, answer: wire.Answer) -> bool:
        """Tell whether the session awaits a request that has been answered, so that no repeat helps."""
        return 0 < answer.next <= session.done and answer.commit >= self._seen

    def _fill_gap(self) -> None:
        if not self._holding:
            self._hold(self._repeated_at + self.round_trip.mean)

    def _record(self, session: _Session, answer: wire.Answer, now: float) -> set[Result]:
        """Keep the final replies to unanswered writes, and return the results of the others."""
        not_final: set[Result] = set()
        sent_at = None
        for index, reply in enumerate(answer.replies, answer.first - session.done - 1):
            if not 0 <= index < len(session.in_flight) or (entry := session.in_flight[index]).reply:
                continue
            if reply.result in _FINAL:
                entry.reply, sent_at = _outcome(reply), entry.sent_once_at
                if isinstance(entry.reply, LateError) and now + entry.early_by < entry.due:
                    entry.reply = TimeUnknownError(_TIME_UNKNOWN)  # The cluster's clock is not what was read.
                if isinstance(entry.reply, TimeUnknownError) or _may_retry(entry, now):
                    self._clock.forget()
            else:
                not_final.add(reply.result)
        if sent_at is not None:
            self.round_trip.sample(now - sent_at)
        return not_final

    def _finish_answered(self, session: _Session, now: float) -> bool:
        before = session.done
        while session.in_flight and (reply := session.in_flight[0].reply):
            if all(_may_retry(entry, now) for entry in session.in_flight):
                # None of these ran, nor any behind them, so under new numbers they run once and in order.
                self.waiting.extendleft(reversed(session.in_flight))
                while session.in_flight:
                    entry = _retire(session)
                    entry.reply, entry.retries = None, entry.retries + 1
            else:
                self._finish(_retire(session), reply)
        return session.done > before

    def _finish(self, entry: Entry, outcome: Outcome) -> None:
        entry.outcome = outcome
        entry.write = _RELEASED  # Callers keep entries for their outcomes; that should not keep payloads.
        if isinstance(outcome, WriteError) and not entry.reported:
            self.unreported += 1
            self.last_error = outcome

    def _end(
        self, session: _Session, receipt: wire.Receipt | None, kept: dict[int, Outcome], now: float
    ) -> None:
        if receipt is None or not (session.number or receipt.through):
            self._standing_until = -math.inf  # Another program may have the credential.
        elif receipt.through and self._standing < receipt.session:
            self._standing_until = -math.inf  # It may be from before more sessions than receipts remember.
        if receipt is None:
            self._voucher.lose()
        if receipt is None and session.in_flight:
            self._unknown_at = now
        elif receipt and receipt.through:  # Its receipt holds off the next client.
            session.number = self._unconfirmed_close = receipt.session
        elif receipt and session.number and session.in_flight and not session.writes_may_ride:
            # Where writes wait longer than sessions last, each that opens without any would end like this.
            self._standing_until = now + UNUSED_STANDING_SECONDS
        in_flight = [(entry.write.checksum, entry.reply) for entry in session.in_flight]
        outcomes = receipts.settle(receipt, session.done, session.digest, in_flight, kept)
        for entry, outcome in zip(session.in_flight, outcomes, strict=True):
            if outcome:
                self._finish(entry, outcome)
        self.waiting.extendleft(entry for entry in reversed(session.in_flight) if entry.outcome is None)
        self._forget()

    def _lose_history(self, session: _Session, refused_for: float, now: float) -> None:
        """The cluster has gone back in time. Only writes whose one copy left after that are sent again."""
        if not session.number and session.sent_once and now - session.began < refused_for * 63 / 64:
            self.waiting.extendleft(reversed(session.in_flight))
            session.in_flight.clear()
        self._abandon(_LOST_HISTORY)

    def _abandon(self, cause: str) -> None:
        self._voucher.lose()
        self._standing_until = -math.inf
        if self._session:
            self._session.number = 0  # Whoever else has used it may want its replies: it is not finished.
            for entry in self._session.in_flight:
                self._finish(entry, entry.reply or MayHaveRunError(cause))
        self._forget()

    def _forget(self) -> None:
        if (session := self._session) and session.number:
            self._finished = session.registration.nonce
            self._lapsed = session.yielded and not session.done
        self._session, self._holding, self._repeat_at = None, False, math.inf


def _retire(session: _Session) -> Entry:
    """End the oldest request number, and return its write."""
    entry = session.in_flight.popleft()
    session.digest = receipts.extend(session.digest, entry.write.checksum)
    session.done += 1
    session.sent = max(session.sent - 1, 0)
    return entry


def _may_retry(entry: Entry, now: float) -> bool:
    for_its_deadline = isinstance(entry.reply, (LateError, TimeUnknownError))
    return for_its_deadline and now < entry.due and entry.retries < MAX_RETRIES


def _outcome(final: wire.Reply) -> Outcome:
    if final.result is Result.REFUSED and final.offset == _REFUSED_LATE:
        return LateError(_LATE)
    if final.result is Result.REFUSED and final.offset == _REFUSED_TIME_UNKNOWN:
        return TimeUnknownError(_TIME_UNKNOWN)
    if final.result is Result.REFUSED:
        return RefusedError(_REFUSALS.get(final.offset, f"cause {final.offset}"))
    return Ack(final.commit, final.offset)


def _concerns(answer: wire.Answer, session: _Session) -> bool:
    if answer.nonce is None:
        return session.number != 0 and answer.session == session.number
    return answer.nonce == session.registration.nonce and (
        session.number == 0 or answer.result is Result.REGISTERED or answer.receipt is not None
    )
