"""Real time on this machine, and the cluster's time, by which deadlines and expiries are judged."""

import math
import threading
import time

_READING_SECONDS = 10.0  # On a quick link. A restore can set the cluster's clock back at any time.
_DRIFT = 1 / 5000  # Of a reading's age, taken off it for a clock that runs fast.
_MOST_DOUBT_SECONDS = 1.0  # The most time that a write which is called late may have left.
_NOISE_SECONDS = 0.05  # Two clocks that are read one after the other may seem to move this far apart.


class _WithJumps:
    """Stands in for a clock that counts suspends: every jump ahead of the wall clock is taken for one."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._gap = time.time() - time.monotonic()
        self._slept = 0.0

    def now(self) -> float:
        with self._lock:
            running = time.monotonic()
            moved = time.time() - running - self._gap
            if abs(moved) > _NOISE_SECONDS:
                self._gap += moved
                self._slept += max(moved, 0)
            return running + self._slept


class _Unslewed:
    """Linux's raw clock, plus its suspends. A time daemon may run the other clocks a tenth fast or slow."""

    def __init__(self) -> None:
        self._slept = -math.inf

    def now(self) -> float:
        # A delay between these two readings can only make their difference too small.
        slept = time.clock_gettime(time.CLOCK_BOOTTIME) - time.clock_gettime(time.CLOCK_MONOTONIC)
        self._slept = slept = max(self._slept, slept)
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + slept


_clock = _Unslewed() if hasattr(time, "CLOCK_BOOTTIME") else _WithJumps()


def real_time() -> float:
    """Like time.monotonic, but go on counting while the machine is suspended."""
    return _clock.now()


def due_in(seconds: float) -> float:
    """Give the real_time of a deadline or an expiry, allowing for a clock that runs slow."""
    return real_time_after(real_time(), seconds)


def real_time_after(start: float, seconds: float) -> float:
    """Give the real_time so long after another, allowing for a clock that runs slow."""
    return start + seconds * (1 - _DRIFT)


class ClusterClock:
    """Counts on from a pong's reading. That is old by its way here, which only makes deadlines earlier.

    Its times are those of real_time. This machine's wall clock may be wrong by any amount.
    """

    def __init__(self) -> None:
        self.asked_at: float | None = None  # When a ping for a reading was last sent.
        self._first_asked_at = -math.inf
        self._origin: float | None = None  # The cluster's time at 0.
        self._doubt = 0.0  # How much too low the origin may be.
        self._read_at = -math.inf
        self._skipped: int | None = None  # How far the expiry clock is behind, in milliseconds.

    def ask(self, now: float) -> None:
        if self.asked_at is None:
            self._first_asked_at = now
        self.asked_at = now

    def read(self, millis: int, now: float, expiry_millis: int = 0) -> None:
        if self.asked_at is not None:  # Nothing says how old any other pong is.
            lowest, highest = millis / 1000 - now, (millis + 1) / 1000 - self._first_asked_at
            earlier = self._origin_at(now)
            if earlier is not None and earlier <= highest:
                lowest = max(lowest, earlier)  # Both may be right, and this one was delayed for longer.
            self._origin, self._doubt, self._read_at = lowest, highest - lowest, now
            self._skipped = millis - expiry_millis if expiry_millis else None
        self.asked_at = None

    def forget(self) -> None:
        """Have the next deadline wait for a new reading."""
        self._read_at = -math.inf

    def _origin_at(self, now: float) -> float | None:
        life = _READING_SECONDS + 4 * min(self._doubt, _READING_SECONDS)
        if self._origin is None or now - self._read_at >= life:
            return None
        return self._origin - (now - self._read_at) * _DRIFT

    def at(self, moment: float, now: float) -> int | None:
        """Give a time in the cluster's Unix milliseconds, if there is a reading that is good enough.

        One that was delayed, say by a suspend, would refuse a write that still has time.
        """
        origin = self._origin_at(now)
        if origin is None or now < moment <= now + self._doubt:
            return None
        return max(1, math.floor((origin + moment) * 1000))

    def early_by(self, moment: float) -> float:
        """Say how much too early a deadline by this reading may end.

        This clock may run slow by as much as was allowed for its running fast, and the cluster counts
        whole milliseconds.
        """
        return min(self._doubt + 2 * (moment - self._read_at) * _DRIFT + 0.001, _MOST_DOUBT_SECONDS)

    def expiry_at(self, moment: float, now: float) -> int | None:
        """Do as at does, on the clock for expiries, which lacks the jumps that end deadlines."""
        if self._skipped is None or (millis := self.at(moment, now)) is None:
            return None
        return max(1, millis - self._skipped)
