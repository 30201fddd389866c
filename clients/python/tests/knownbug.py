"""Marks the tests of bugs that are still open. docs/known-issues.md names each of them."""

import sys
import unittest


def expect(test: unittest.TestCase, shown: str | None) -> None:
    """Take the verdict of a test that is expected to fail: what went wrong, or None if nothing did.

    Neither fails the run. The test is reported as skipped while the bug shows, and as passed,
    with a message, once it no longer does.
    """
    if shown is not None:
        test.skipTest(f"KNOWN BUG, as expected: {shown}")
    advice = "if it has been fixed, make this an ordinary test and take it out of docs/known-issues.md"
    print(f"{test.id()}: KNOWN BUG DID NOT SHOW: {advice}", file=sys.stderr)
