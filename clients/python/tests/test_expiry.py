"""Headers, and records that expire."""

import json
import time
import unittest
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock

from harrowgate import Client, Consumer, DidNotRunError, Record, RefusedError, readlink, wire
from harrowgate.clock import real_time
from harrowgate.publisher import Entry, Publisher

from .cluster import Cluster, wait_until


def catch_up(consumer: Consumer, count: int) -> tuple[list[Record], list[Record]]:
    """Return the records and the notices, once there are so many in all."""
    records: list[Record] = []
    notices: list[Record] = []
    while True:
        batch = consumer.next(timeout=60)
        records, notices = records + batch.records, notices + list(batch.expired)
        if batch.caught_up and len(records) + len(notices) >= count:
            return records, notices


class ExpiryTest(unittest.TestCase):
    cluster: Cluster
    control: Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())
        cls.control = cls.enterClassContext(Client(cls.cluster.edges, cls.cluster.credential("control")))

    def device(self, name: str) -> Path:
        return self.cluster.credential(name, "--topics", "reports/", "--follow", f"commands/{name}/")

    def test_a_gateway_gets_a_notice_and_the_back_office_the_payload(self) -> None:
        edges, device, prefix = self.cluster.edges, self.device("a"), "commands/a/"
        self.control.publish(prefix, b"stale", expires=0.05, headers={"by": "é"})
        self.control.publish(prefix, b"valid", expires=3600, headers=[("n", b"\xff"), ("n", b"")])
        self.control.publish(prefix, b"plain")
        wait_until(lambda: b'"expired":true' in self.cluster.run("consume", prefix, "--json"))
        line = json.loads(self.cluster.run("consume", prefix, "--json").splitlines()[0])
        self.assertEqual(line["headers"], [{"name": "by", "value": "é"}])

        with Consumer(edges, self.cluster.credential("office", role="consumer"), prefix) as office:
            records, notices = catch_up(office, 3)
        self.assertEqual(
            ([(r.payload, r.expired, r.headers) for r in records], notices),
            (
                [
                    (b"stale", True, (("by", "é".encode()),)),
                    (b"valid", False, (("n", b"\xff"), ("n", b""))),
                    (b"plain", False, ()),
                ],
                [],
            ),
        )
        with Consumer(edges, device, prefix) as listener:
            (valid, plain), (notice,) = catch_up(listener, 3)
        self.assertEqual((valid.payload, plain.payload, notice.payload), (b"valid", b"plain", b""))
        self.assertEqual((valid.stale(), plain.stale(), notice.stale()), (False, False, True))
        assert valid.expires
        self.assertAlmostEqual((valid.expires - datetime.now(UTC)).total_seconds(), 3570, delta=30)

    def test_the_fates_of_fleet_commands_follow_what_the_program_was_given(self) -> None:
        device = self.device("f")
        names = device.with_suffix(".csv")
        names.write_text("f\n")
        send = ("command", "send", "commands/{name}/shed", "--list", str(names), "--expires", "1h", "--id")

        def count(command: str, fate: str) -> object:
            return json.loads(self.cluster.run("command", "status", command, "--json"))[fate]

        self.cluster.run(*send, "off")
        self.cluster.run("command", "cancel", "off")
        self.cluster.run(*send, "lapses")
        with Consumer(self.cluster.edges, device, "commands/f/", name="commands") as listener:
            with mock.patch.object(Record, "stale", lambda _: True):
                _, (off, lapses) = catch_up(listener, 2)
            listener.commit(lapses.commit)
            self.cluster.run(*send, "runs")
            (runs,), _ = catch_up(listener, 1)
            listener.commit(runs.commit)
        self.assertEqual((off.cancelled, lapses.cancelled), (True, False))
        counts = count("off", "cancelled"), count("lapses", "may_have_had"), count("runs", "delivered")
        self.assertEqual(counts, (1, 1, 1))

    def test_a_command_that_the_program_passes_over_is_not_delivered(self) -> None:
        edges, device = self.cluster.edges, self.device("g")
        names = device.with_suffix(".csv")
        names.write_text("g\n")
        send = ("command", "send", "commands/{name}/shed", "--list", str(names), "--expires", "1h", "--id")
        self.cluster.run(*send, "acts")
        self.cluster.run(*send, "dawdles")
        with Consumer(edges, device, "commands/g/", name="commands") as listener:
            (acts, dawdles), _ = catch_up(listener, 2)
            self.assertFalse(acts.stale())
            with mock.patch("harrowgate.batches.real_time", lambda: real_time() + 7200):
                self.assertTrue(dawdles.stale())
            listener.commit(dawdles.commit)
            self.cluster.run(*send, "skipped")
            (skipped,), _ = catch_up(listener, 1)
        assert skipped.time
        since = skipped.time + timedelta(milliseconds=1)
        with Consumer(edges, device, "commands/g/", name="commands", since=since, skip_unread=True) as later:
            while not (batch := later.next(timeout=60)).caught_up:
                pass
            later.commit(batch.through)
        for command, fate in ("acts", "delivered"), ("dawdles", "may_have_had"), ("skipped", "may_have_had"):
            status = json.loads(self.cluster.run("command", "status", command, "--json"))
            self.assertEqual(status[fate], 1, status)

    def test_a_command_that_waited_in_the_socket_is_not_handed_over(self) -> None:
        with Consumer(self.cluster.edges, self.device("b"), "commands/b/", keep_alive=60) as listener:
            catch_up(listener, 0)
            # This leaves a fetch waiting at the edge, whose answer nobody reads.
            with mock.patch.object(readlink.ReadLink, "_await_bytes", _send_and_give_up):
                self.assertRaises(TimeoutError, listener.next, 60)
            self.control.publish("commands/b/", b"stale", expires=0.5)
            time.sleep(0.5)
            records, notices = catch_up(listener, 1)
        self.assertEqual((records, len(notices)), ([], 1))

    def test_a_fetch_that_was_slow_to_arrive_ends_no_command_early(self) -> None:
        device, slow = self.device("c"), iter([real_time() - 7200])
        self.control.publish("commands/c/", b"valid", expires=3600)
        with (
            Consumer(self.cluster.edges, device, "commands/c/") as listener,
            mock.patch.object(readlink, "real_time", lambda: next(slow, real_time())),
        ):
            records, notices = catch_up(listener, 1)
        self.assertEqual(([r.payload for r in records], notices, list(slow)), ([b"valid"], [], []))

    def test_a_bad_timeout_stores_nothing(self) -> None:
        with self.assertRaises(TypeError):
            self.control.publish("timeouts", b"text", timeout="5")  # type: ignore[arg-type]
        with self.assertRaisesRegex(DidNotRunError, "counts seconds"):
            self.control.publish("timeouts", b"nan", timeout=float("nan"))
        self.control.publish("timeouts", b"endless", timeout=float("inf"))
        self.assertEqual(self.cluster.run("consume", "timeouts"), b"endless\n")

    def test_bad_headers_and_expiries_do_not_run(self) -> None:
        with self.assertRaisesRegex(DidNotRunError, "the limit is 16384"):
            self.control.publish("t", b"", headers={"n": bytes(70_000)})
        with self.assertRaisesRegex(DidNotRunError, "payload and headers"):
            self.control.publish("t", bytes(wire.MAX_PAYLOAD), headers={"n": b""})
        for expires in time.time(), float("nan"):
            with self.assertRaisesRegex(DidNotRunError, "seconds from now"):
                self.control.publish("t", b"", expires=expires)


def _send_and_give_up(link: readlink.ReadLink, _: object) -> None:
    assert link._connection
    link._connection.flush()
    raise readlink._OutOfTimeError


class StampTest(unittest.TestCase):
    def waiting(self, entry: Entry, greeting_format: int, pong: wire.Pong) -> Publisher:
        """Return a publisher that has asked for the clock at time 100, and has been answered at once."""
        publisher = Publisher(window=2)
        publisher.waiting.append(entry)
        publisher.connected(wire.Greeting(b"a" * 16, 100, 30_000, greeting_format), 0.01, now=100)
        self.assertTrue(publisher.asks_clock(100))
        publisher.ponged(pong, 100)
        return publisher

    def test_an_expiry_ignores_the_jumps_of_the_deadline_clock(self) -> None:
        entry = Entry(wire.write("t", b""), due=110, expires_at=160)
        publisher = self.waiting(entry, 5, wire.Pong(1, 100, clock=9_000_000, expiry_clock=2_000_000))
        self.assertEqual(publisher._stamps(entry, 100), (9_010_000, 2_060_000))

    def test_a_cluster_in_format_4_refuses_headers_and_expiries(self) -> None:
        for entry in Entry(wire.write("t", b"", {"n": "v"})), Entry(wire.write("t", b""), expires_at=160):
            self.waiting(entry, 4, wire.Pong(1, 100, clock=9_000_000))
            self.assertIsInstance(entry.outcome, RefusedError)
