"""How long to wait, in seconds. Safety depends on none of it."""

import random

_LONGEST_SAMPLE = 15.0


class RoundTrip:
    """Estimates the round trip as RFC 6298 does, and from it when to repeat a request."""

    def __init__(self, guess: float) -> None:
        self.mean = guess
        self._deviation = guess / 2
        self._growth = 1.0

    def sample(self, seconds: float) -> None:
        if seconds <= _LONGEST_SAMPLE:
            # An answer far later than expected has more likely waited out a freeze.
            seconds = min(seconds, 2 * self.base())
            self._deviation += (abs(self.mean - seconds) - self._deviation) / 4
            self.mean += (seconds - self.mean) / 8
            self._growth = 1.0

    def timed_out(self) -> None:
        self._growth = min(self._growth * 1.5, 20)

    def base(self) -> float:
        return self.mean + max(4 * self._deviation, self.mean / 2, 0.15)

    def timeout(self) -> float:
        base = self.base()
        return min(base * self._growth, max(3, 2 * base)) * random.uniform(1, 1.125)


class Backoff:
    """A wait that doubles each time it is used."""

    def __init__(self, least: float, most: float) -> None:
        self._least = self.current = least
        self._most = most

    def next(self) -> float:
        wait, self.current = self.current, min(2 * self.current, self._most)
        return wait

    def reset(self) -> None:
        self.current = self._least
