"""Decide, from an ended session's receipt, what became of the writes in flight."""

from collections.abc import Mapping, Sequence
from functools import reduce

from .outcomes import Ack, MayHaveRunError, Outcome, RefusedError
from .wire import Receipt

_U64 = (1 << 64) - 1


def extend(digest: int, checksum: int) -> int:
    """Add one request's checksum to a session's digest."""
    z = ((digest ^ checksum) + 0x9E3779B97F4A7C15) & _U64
    z = ((z ^ (z >> 30)) * 0xBF58476D1CE4E5B9) & _U64
    z = ((z ^ (z >> 27)) * 0x94D049BB133111EB) & _U64
    return z ^ (z >> 31)


def settle(
    receipt: Receipt | None,
    done: int,
    digest: int,
    in_flight: Sequence[tuple[int, Outcome | None]],
    kept: Mapping[int, Outcome] | None = None,
) -> list[Outcome | None]:
    """Give the outcome of each (checksum, final reply) numbered from done + 1.

    kept has the replies that came with the receipt, by request number.
    None means that the write is proved not to have run, and belongs in the next session.
    """
    if receipt is None or not _trusted(receipt, done, digest, in_flight):
        cause = "the session ended, and the cluster has no receipt that accounts for this write"
        return [reply or MayHaveRunError(cause) for _, reply in in_flight]
    kept = kept or {}
    return [reply or kept.get(n) or _outcome(receipt, n) for n, (_, reply) in enumerate(in_flight, done + 1)]


def _trusted(
    receipt: Receipt, done: int, digest: int, in_flight: Sequence[tuple[int, Outcome | None]]
) -> bool:
    covered = receipt.through - done
    return (
        0 <= covered <= len(in_flight)
        and reduce(extend, (checksum for checksum, _ in in_flight[:covered]), digest) == receipt.digest
        and all(reply is None for _, reply in in_flight[covered:])
    )


def _outcome(receipt: Receipt, request: int) -> Outcome | None:
    if request > receipt.through:
        return None
    if receipt.refused >> (receipt.through - request) & 1:
        return RefusedError("the cluster refused it for its topic or its deadline, and no longer knows which")
    return Ack(None, None)
