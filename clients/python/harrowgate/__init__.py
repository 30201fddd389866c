"""Publish to Harrowgate, exactly once and in order."""

from .client import Client, Pending
from .outcomes import Ack, DidNotRunError, MayHaveRunError, RefusedError, WriteError

__all__ = ["Ack", "Client", "DidNotRunError", "MayHaveRunError", "Pending", "RefusedError", "WriteError"]
