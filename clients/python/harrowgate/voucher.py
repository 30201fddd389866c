"""The cluster's promise that a registration of this client either runs, or is proved never to have run."""

import math
import secrets

from .wire import Answer, Result

_DAYS = 7  # Writes rely on the first half. The second is for one that an outage then cuts off.


class Voucher:
    """While it holds, writes go at once after any pause, whatever other programs do with the credential."""

    def __init__(self) -> None:
        # Only from answers: a pong's or a greeting's number could be of a cluster that has lost the voucher.
        self.since = 0
        self._until = -math.inf
        self._writer = secrets.token_bytes(4)

    def nonce(self) -> bytes:
        """Draw a nonce that asks for the voucher."""
        return self._writer + b"vch" + bytes([_DAYS]) + secrets.token_bytes(8)

    def holds(self, now: float) -> bool:
        return now < self._until

    def hear(self, answer: Answer, began: float) -> None:
        """Take an answer about the present registration, which was first sent at began."""
        if answer.result in (Result.REGISTERED, Result.STALE):
            self._until = began + answer.voucher / 2
        if answer.result in (Result.REGISTERED, Result.STALE, Result.OK):
            self.since = max(self.since, answer.commit, answer.session)

    def lose(self) -> None:
        self.since, self._until = 0, -math.inf
