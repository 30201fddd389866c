"""Deadlines and certificates on a machine that is suspended, or whose clock is wrong."""

import ssl
import time
import unittest
from unittest import mock

from harrowgate import Client, LateError
from harrowgate.clock import ClusterClock, real_time
from harrowgate.connection import load_credential, parse_address

from .cluster import dial
from .link import Link
from .test_cluster import ClusterCase

DAY = 86_400


class SuspendTest(ClusterCase):
    def test_a_deadline_counts_a_suspend(self) -> None:
        """time.monotonic stands still for 2 s while the link is down."""
        self.start("--replicas", "3")
        monotonic = time.monotonic
        with (
            Link(self.cluster.edges[0]) as link,
            Client([link.address], self.cluster.credential("gw")) as client,
        ):
            link.lose_requests = True
            queued = client.submit("valves/7", b"open", deadline=1)
            with mock.patch("time.monotonic", return_value=monotonic()):
                time.sleep(2)
            with mock.patch("time.monotonic", lambda: monotonic() - 2):
                link.restore()
                self.assertRaises(LateError, queued.result)
                client.publish("valves/7", b"fresh", deadline=20)
        self.assertEqual([r.payload for r in self.cluster.records("valves/7")], [b"fresh"])


class CertificateTest(ClusterCase):
    def test_only_a_believable_clock_makes_an_edges_certificate_expire(self) -> None:
        self.start("--replicas", "3")
        address, now = parse_address(self.cluster.edges[0]), time.time()
        context = load_credential(self.cluster.credential("gw", "--lifetime", f"{20 * 365 * 24}h"))
        self.assertTrue(context.verify_flags & 0x200000, "OpenSSL would look at the machine's clock")
        self.assertEqual(context.verify_mode, ssl.CERT_REQUIRED)
        for wrong in (0, now - 2 * DAY, now + 40 * 365 * DAY):
            with mock.patch("time.time", return_value=wrong):
                dial(address, context).socket.close()
        with mock.patch("time.time", return_value=now + 6 * 365 * DAY):
            self.assertRaisesRegex(OSError, "expired", dial, address, context)


class ReadingTest(unittest.TestCase):
    @unittest.skipUnless(hasattr(time, "CLOCK_BOOTTIME"), "only Linux has a raw clock")
    def test_a_slew_does_not_move_real_time(self) -> None:
        read, before = time.clock_gettime, real_time()
        with mock.patch("time.clock_gettime", lambda c: read(c) + DAY * (c != time.CLOCK_MONOTONIC_RAW)):
            self.assertLess(real_time() - before, DAY / 2)

    def test_a_reading_is_soon_too_old(self) -> None:
        clock = ClusterClock()
        clock.ask(0)
        clock.read(1_000_000, now=0)
        self.assertIsNone(clock.at(20, now=15))

    def test_a_delayed_reading_serves_only_distant_deadlines(self) -> None:
        clock = ClusterClock()
        clock.ask(0)
        clock.read(1_000_000, now=7)
        self.assertIsNone(clock.at(9, now=7))
        self.assertEqual(clock.at(107, now=7), 1_100_000)

    def test_a_prompt_reading_replaces_a_higher_one(self) -> None:
        clock = ClusterClock()
        for now, millis in ((0, 1_020_000), (1, 1_001_000)):
            clock.ask(now)
            clock.read(millis, now)
        self.assertEqual(clock.at(3, now=1), 1_003_000)
