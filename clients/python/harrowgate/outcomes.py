"""What became of a write: it ran, it did not run, or it may have run."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Ack:
    """The write ran, once. Both fields are None if the proof is a receipt, which holds neither."""

    commit: int | None
    offset: int | None


class WriteError(Exception):
    """A write is not known to have run."""


class DidNotRunError(WriteError):
    """The write did not run and never will. Publishing it again cannot make a duplicate."""

    def __str__(self) -> str:
        return f"did not run: {super().__str__()}"


class RefusedError(DidNotRunError):
    """The cluster declined the write, for its topic or its deadline, or as too new for its format."""


class LateError(RefusedError):
    """The write's deadline passed before it could run."""


class TimeUnknownError(RefusedError):
    """The deadline may not have passed, but the cluster has lost count of the time since it was set."""


class MayHaveRunError(WriteError):
    """The write runs at most once. Publishing it again may make a duplicate."""

    def __str__(self) -> str:
        return f"may have run: {super().__str__()}"


Outcome = Ack | WriteError
