"""The blocking interface, safe to share between threads."""

import os
import time
from collections.abc import Sequence
from types import TracebackType
from typing import Self

from . import wire
from .connection import load_credential
from .driver import Driver
from .outcomes import Ack, DidNotRunError, MayHaveRunError, WriteError
from .publisher import Entry, Publisher

MAX_UNFINISHED = 256
_GOODBYE_SECONDS = 2.0


class Pending:
    """A write that Client.submit has accepted."""

    __slots__ = ("_driver", "_entry", "_publisher")

    def __init__(self, entry: Entry, publisher: Publisher, driver: Driver) -> None:
        self._entry, self._publisher, self._driver = entry, publisher, driver

    def done(self) -> bool:
        """Tell whether result would return or raise at once."""
        return self._entry.outcome is not None

    def result(self, timeout: float | None = 30) -> Ack:
        """Wait until the write has run, or raise a WriteError.

        At the timeout, a write that cannot have run is withdrawn: DidNotRunError. Any other stays
        in flight: MayHaveRunError, and calling this again may yet give its outcome.
        """
        entry = self._entry
        with self._driver.changed:
            if not self._driver.changed.wait_for(self.done, timeout):
                cause = f"timed out: {self._driver.obstacle()}"
                if not self._publisher.give_up(entry, cause):
                    self._publisher.report(entry)
                    raise MayHaveRunError(cause)
                self._driver.changed.notify_all()
            assert entry.outcome is not None
            if isinstance(entry.outcome, WriteError):
                self._publisher.report(entry)
                raise entry.outcome
        return entry.outcome


class Client:
    """Publishes under one gateway credential. Writes run at most once, in the order submitted.

    edges are binary listeners as "host:port", credential is a PEM file, and window is how many
    writes may be in flight. It connects at the first write.
    """

    def __init__(
        self, edges: Sequence[str], credential: str | os.PathLike[str], window: int = wire.MAX_WINDOW
    ) -> None:
        if not edges or isinstance(edges, str):
            raise ValueError('edges must be a list of at least one "host:port"')
        if not 1 <= window <= wire.MAX_WINDOW:
            raise ValueError(f"the window is {window}; it must be 1 to {wire.MAX_WINDOW}")
        self._publisher = Publisher(window)
        self._driver = Driver(self._publisher, edges, load_credential(credential))

    def publish(self, topic: str, payload: bytes, timeout: float | None = 30) -> Ack:
        """Append one record to a topic and wait for it. See Pending.result for the errors."""
        started = time.monotonic()
        pending = self.submit(topic, payload, timeout)
        return pending.result(None if timeout is None else timeout - (time.monotonic() - started))

    def submit(self, topic: str, payload: bytes, timeout: float | None = 30) -> Pending:
        """Queue one write. Block only while MAX_UNFINISHED are unfinished; any error means it did not run."""
        try:
            entry = Entry(wire.write(topic, payload))
        except ValueError as error:
            raise DidNotRunError(str(error)) from None
        publisher, driver = self._publisher, self._driver
        with driver.changed:
            if not driver.changed.wait_for(lambda: len(publisher) < MAX_UNFINISHED, timeout):
                raise DidNotRunError(f"timed out with a full queue: {driver.obstacle()}")
            if driver.stopped or publisher.leaving:
                raise DidNotRunError(driver.stopped or "the client is closing")
            publisher.waiting.append(entry)
            driver.wake()
        return Pending(entry, publisher, driver)

    def close(self, timeout: float | None = 30) -> None:
        """Wait for the unfinished writes, and give the session's slot back.

        Raise WriteError if any write has failed, or is cut off now, and no result call has said so.
        """
        publisher, driver = self._publisher, self._driver
        with driver.changed:
            cause = "the client was closed"
            try:
                publisher.leaving = True
                driver.wake()
                if driver.changed.wait_for(lambda: not len(publisher), timeout):
                    goodbye = _GOODBYE_SECONDS if timeout is None else min(timeout, _GOODBYE_SECONDS)
                    driver.changed.wait_for(lambda: driver.stopped or not publisher.has_work(), goodbye)
                else:
                    cause += f": {driver.obstacle()}"
            finally:
                driver.stop(cause)
            if publisher.unreported > 0:
                count, publisher.unreported = publisher.unreported, 0
                raise WriteError(f"{count} failed unnoticed; the last write to fail {publisher.last_error}")

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if error is None:
            self.close()
            return
        try:
            self.close(_GOODBYE_SECONDS)
        except WriteError as also:
            error.add_note(str(also))
