"""Publish to Harrowgate, exactly once and in order, and read from it."""

from .batches import (
    Batch,
    FencedError,
    GroupsError,
    HistoryError,
    MayHaveMissedError,
    OtherClusterError,
    ReadError,
    Record,
    TruncatedError,
    UnreadError,
)
from .client import Client, Pending
from .consumer import Consumer
from .outcomes import (
    Ack,
    DidNotRunError,
    LateError,
    MayHaveRunError,
    RefusedError,
    TimeUnknownError,
    WriteError,
)

__all__ = [
    "Ack",
    "Batch",
    "Client",
    "Consumer",
    "DidNotRunError",
    "FencedError",
    "GroupsError",
    "HistoryError",
    "LateError",
    "MayHaveMissedError",
    "MayHaveRunError",
    "OtherClusterError",
    "Pending",
    "ReadError",
    "Record",
    "RefusedError",
    "TimeUnknownError",
    "TruncatedError",
    "UnreadError",
    "WriteError",
]
