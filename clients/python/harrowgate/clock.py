"""The cluster's time, by which deadlines are judged. This machine's own may be wrong by any amount."""

import math

_READING_SECONDS = 300.0
_DRIFT = 1 / 5000  # Of a reading's age, taken off it for a clock that runs fast.


class ClusterClock:
    """Counts on from a pong's reading. That is old by its way here, which only makes deadlines earlier."""

    def __init__(self) -> None:
        self.asked_at: float | None = None
        self._origin: float | None = None  # The cluster's time at monotonic 0. None in format 1.
        self._read_at = -math.inf

    def read(self, millis: int, now: float) -> None:
        origin = millis / 1000 - now if millis else None
        if origin is not None and (earlier := self.at(0, now)) is not None:
            origin = max(origin, earlier / 1000)  # This one may have been delayed for long.
        self._origin, self._read_at, self.asked_at = origin, now, None

    def at(self, moment: float, now: float) -> int | None:
        """Give a monotonic time in the cluster's Unix milliseconds, if there is a recent reading."""
        if self._origin is None or now - self._read_at >= _READING_SECONDS:
            return None
        return max(1, math.floor((self._origin - (now - self._read_at) * _DRIFT + moment) * 1000))

    def in_format_1(self, now: float) -> bool:
        return self._origin is None and now - self._read_at < 1
