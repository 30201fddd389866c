"""The blocking interface, safe to share between threads."""

import functools
import math
import os
import threading
import time
import weakref
from collections.abc import Sequence
from types import TracebackType
from typing import Self

from . import process, wire
from .clock import due_in
from .connection import load_credential
from .driver import Driver
from .outcomes import Ack, DidNotRunError, MayHaveRunError, WriteError
from .publisher import Entry

MAX_UNFINISHED = 256
_HASTY_SECONDS = 2.0
_FURTHEST_SECONDS = 7 * 24 * 3600  # The cluster refuses a deadline that is further off.
_LONGEST_LIFE_SECONDS = 10 * 365 * 24 * 3600  # So that a time since 1970 is not taken for a length.


class Pending:
    """A write that Client.submit has accepted."""

    __slots__ = ("_driver", "_entry")

    def __init__(self, entry: Entry, driver: Driver) -> None:
        self._entry, self._driver = entry, driver

    def done(self) -> bool:
        """Tell whether result would return or raise at once."""
        return self._entry.outcome is not None

    def result(self, timeout: float | None = 30) -> Ack:
        """Wait until the write has run, or raise a WriteError.

        At the timeout, a write that cannot have run is withdrawn: DidNotRunError. Any other stays
        in flight: MayHaveRunError, and calling this again may yet give its outcome.
        """
        entry, publisher = self._entry, self._driver.publisher
        with self._driver.changed:
            if not self._driver.changed.wait_for(self.done, timeout):
                cause = f"timed out: {self._driver.obstacle()}"
                if not publisher.give_up(entry, cause):
                    publisher.report(entry)
                    raise MayHaveRunError(cause)
                self._driver.changed.notify_all()
            assert entry.outcome is not None
            if isinstance(entry.outcome, WriteError):
                publisher.report(entry)
                raise entry.outcome
        return entry.outcome


class Client:
    """Publishes under one gateway credential. Writes run at most once, in the order submitted.

    edges are binary listeners as "host:port", credential is a PEM file, and window is how many
    writes may be in flight. It connects at the first write. If the program ends without close, its
    writes are finished first. In the child of a fork it starts anew, with none of the parent's writes.
    """

    def __init__(
        self, edges: Sequence[str], credential: str | os.PathLike[str], window: int = wire.MAX_WINDOW
    ) -> None:
        if not edges or isinstance(edges, str):
            raise ValueError('edges must be a list of at least one "host:port"')
        if not 1 <= window <= wire.MAX_WINDOW:
            raise ValueError(f"the window is {window}; it must be 1 to {wire.MAX_WINDOW}")
        self._start = functools.partial(Driver, window, list(edges), load_credential(credential))
        self._closed = False
        self._driver = self._own(self._start())

    def _own(self, driver: Driver) -> Driver:
        process.watch(driver)
        weakref.finalize(self, driver.disown).atexit = False  # type: ignore[misc]
        return driver

    def _live_driver(self) -> Driver:
        if self._driver.inherited:
            with (
                self._driver.changed
            ):  # Of two threads that come here together, the second finds a new driver.
                if self._driver.inherited and not self._closed:
                    self._driver = self._own(self._start())
                    self._driver.shares_credential = True
        return self._driver

    def publish(
        self,
        topic: str,
        payload: bytes,
        timeout: float | None = 30,
        *,
        tag: int = 0,
        deadline: float | None = None,
        expires: float | None = None,
        headers: wire.Headers = (),
    ) -> Ack:
        """Append one record to a topic and wait for it. See submit, and Pending.result for the errors."""
        started, timeout = time.monotonic(), _seconds(timeout)
        pending = self.submit(
            topic, payload, timeout, tag=tag, deadline=deadline, expires=expires, headers=headers
        )
        return pending.result(None if timeout is None else timeout - (time.monotonic() - started))

    def submit(
        self,
        topic: str,
        payload: bytes,
        timeout: float | None = 30,
        *,
        tag: int = 0,
        deadline: float | None = None,
        expires: float | None = None,
        headers: wire.Headers = (),
    ) -> Pending:
        """Queue one write. Block only while MAX_UNFINISHED are unfinished; any error means it did not run.

        tag goes into the record. deadline is in seconds from now: the cluster refuses the write
        after that, with LateError. expires is in seconds from now too: the write still
        runs after that, but no listening gateway is given its payload. headers go into the record,
        as a mapping or as pairs of a name and a value. A value that is a str is stored as UTF-8.
        """
        timeout = _seconds(timeout)
        if not isinstance(tag, int) or not 0 <= tag <= wire.MAX_TAG:
            raise DidNotRunError(f"the tag is {tag!r}; it must be a whole number from 0 to 2**64 - 1")
        if deadline is not None and not deadline <= _FURTHEST_SECONDS:
            raise DidNotRunError(f"the deadline is {deadline}; it counts seconds from now, up to 7 days")
        if expires is not None and not abs(expires) <= _LONGEST_LIFE_SECONDS:
            raise DidNotRunError(f"the expiry is {expires}; it counts seconds from now, up to 10 years")
        expires_at = math.inf if expires is None else due_in(expires)
        due = math.inf if deadline is None else due_in(deadline)
        try:
            entry = Entry(wire.write(topic, payload, headers), tag, due, expires_at=expires_at)
        except ValueError as error:
            raise DidNotRunError(str(error)) from None
        driver = self._live_driver()
        publisher = driver.publisher
        with driver.changed:
            if not driver.changed.wait_for(lambda: len(publisher) < MAX_UNFINISHED, timeout):
                raise DidNotRunError(f"timed out with a full queue: {driver.obstacle()}")
            if driver.stopped or self._closed:
                raise DidNotRunError(driver.stopped or "the client is closing")
            publisher.waiting.append(entry)
            driver.wake()
        process.finish_if_exiting(driver)
        return Pending(entry, driver)

    def last_applied_tag(self, timeout: float | None = 30) -> int:
        """Ask the cluster for the tag of this credential's latest record that has one, or 0.

        It first waits for the writes that were submitted. Neither those nor any write of an earlier
        client can run after it has returned, so a program that has lost its place calls it first.
        Raise TimeoutError, or LookupError if the cluster cannot tell.
        """
        driver, started = self._live_driver(), time.monotonic()
        publisher = driver.publisher
        with driver.changed:
            earlier = publisher.unfinished()
            if not driver.changed.wait_for(lambda: all(entry.outcome for entry in earlier), timeout):
                raise TimeoutError(f"the writes before the last tag: {driver.obstacle()}")
            publisher.ask_tag()
            driver.wake()
            left = None if timeout is None else timeout - (time.monotonic() - started)
            driver.changed.wait_for(lambda: not publisher.asking_tag or driver.stopped, left)
            # The question stays open after a timeout, since another thread may be waiting for its answer.
            if publisher.asking_tag and not driver.stopped:
                raise TimeoutError(f"the last tag: {driver.obstacle()}")
            if publisher.last_tag is None:
                raise LookupError(driver.stopped)
            if publisher.last_tag.forgotten:
                raise LookupError("the cluster no longer remembers this credential's last tag")
            return publisher.last_tag.tag

    def close(self, timeout: float | None = 30) -> None:
        """Wait for the unfinished writes, and give the session's slot back.

        Raise WriteError if any write has failed, or is cut off now, and no result call has said so.
        """
        driver = self._driver
        with driver.changed:
            self._closed = True
            try:
                driver.drain(timeout)
            finally:
                driver.stop(driver.explain("the client was closed"))
            failures = driver.take_failures()
        process.forget(driver)
        if failures:
            raise WriteError(failures)

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        try:
            self.close(_HASTY_SECONDS if isinstance(error, WriteError) else process.EXIT_SECONDS)
        except WriteError as also:
            if error is None or isinstance(error, SystemExit):
                raise
            error.add_note(str(also))
            if not isinstance(error, WriteError):  # Whoever catches it need not think of writes.
                process.report(str(also))


def _seconds(timeout: float | None) -> float | None:
    """Check a timeout before a write is queued, since an error after that would not stop the write."""
    if timeout is None:
        return None
    if math.isnan(timeout):  # That raises TypeError for what is no number.
        raise DidNotRunError("the timeout is nan; it counts seconds")
    return None if timeout >= threading.TIMEOUT_MAX else float(timeout)
