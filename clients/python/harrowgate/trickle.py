"""When to leave an edge whose link loses packets.

Such an edge is seldom silent for long, but its answers trickle in. The time from an answer's first
byte to its last is the link's doing, and never the cluster's, so that is what counts. If a round of
edges does no better, the slow link is the consumer's own, and it stays where it is for a while.
"""

import math

_LIMIT = 0.75  # Seconds of that time which an edge may use before the consumer has next caught up.
_SECONDS_PER_BYTE = 1e-6  # Each byte earns so much back, so a link of 1 MB/s may stay full.
_ROUND = 3  # The most moves in a round. A move has helped if none follows within _ROUND_GAP.
_ROUND_GAP = 10.0
_LEAST_STAY = 30.0  # After a round. It doubles until a move helps.
_MAX_DOUBLING = 6


class Trickle:
    """edges is how many the consumer could use. With one, it never moves."""

    def __init__(self, edges: int) -> None:
        self._round = min(edges, _ROUND)
        self._used = 0.0
        self._spared = False  # The present frame began during a stay, and much of it may have come.
        self._moves = self._rounds = 0  # In a row.
        self._moved = 0.0
        self._stay_until = -math.inf if edges > 1 else math.inf

    def clear(self) -> None:
        self._used, self._spared = 0.0, False

    def waited(self, seconds: float) -> None:
        """Count a wait for the rest of a frame."""
        self._used += seconds

    def received(self, size: int) -> None:
        """Count a whole frame."""
        self._used, self._spared = min(max(0.0, self._used - size * _SECONDS_PER_BYTE), _LIMIT), False

    def moves(self, now: float, arrived: int) -> bool:
        """Tell whether to leave the edge, while so many bytes of a frame have come."""
        self._spared = self._spared or now < self._stay_until
        if self._spared or self._used - arrived * _SECONDS_PER_BYTE <= _LIMIT:
            return False
        if self._moves and now - self._moved > _ROUND_GAP:
            self._moves = self._rounds = 0
        self._moves, self._moved = self._moves + 1, now
        if self._moves >= self._round:
            self._stay_until = now + _LEAST_STAY * (1 << min(self._rounds, _MAX_DOUBLING))
            self._moves, self._rounds = 0, self._rounds + 1
        return True
