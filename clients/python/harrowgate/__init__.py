"""Publish to Harrowgate, exactly once and in order, and read from it."""

from .client import Client, Pending
from .consumer import (
    Batch,
    Consumer,
    HistoryError,
    OtherClusterError,
    ReadError,
    Record,
    TruncatedError,
    UnreadError,
)
from .outcomes import Ack, DidNotRunError, LateError, MayHaveRunError, RefusedError, WriteError

__all__ = [
    "Ack",
    "Batch",
    "Client",
    "Consumer",
    "DidNotRunError",
    "HistoryError",
    "LateError",
    "MayHaveRunError",
    "OtherClusterError",
    "Pending",
    "ReadError",
    "Record",
    "RefusedError",
    "TruncatedError",
    "UnreadError",
    "WriteError",
]
