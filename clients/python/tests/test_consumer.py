import signal
import time
import unittest
from datetime import UTC, datetime
from typing import Any

from harrowgate import Client, Consumer, OtherClusterError, ReadError, Record, UnreadError

from .cluster import Cluster


def catch_up(consumer: Consumer) -> list[Record]:
    records = []
    while True:
        batch = consumer.next(timeout=60)
        records += batch.records
        if batch.caught_up:
            return records


class ConsumerTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster("--edges", "2"))

    def test_records_have_rising_times_and_since_seeks_by_them(self) -> None:
        edges, reader = self.cluster.edges, self.cluster.credential("reader", role="consumer")
        with Client(edges, self.cluster.credential("meter")) as client:
            for i in range(6):
                client.publish("timed/é", b"%d" % i)
                time.sleep(0.01)
        with Consumer(edges, reader, "timed/") as consumer:
            records = catch_up(consumer)
        self.assertEqual(
            [(r.topic, r.offset, r.payload) for r in records], [("timed/é", i, b"%d" % i) for i in range(6)]
        )
        times = [r.time for r in records if r.time]
        self.assertEqual((len(times), times), (6, sorted(times)))
        self.assertLess(abs((datetime.now(UTC) - times[0]).total_seconds()), 600)
        with Consumer(edges, reader, "timed/", since=times[3]) as consumer:
            self.assertEqual(catch_up(consumer), [r for r in records if r.time and r.time >= times[3]])
        with Consumer(edges, reader, after=2**40) as consumer, self.assertRaises(OtherClusterError):
            consumer.next(timeout=60)
        with Consumer(edges, reader, "timed/#") as consumer, self.assertLogs("harrowgate") as logs:
            self.assertEqual(catch_up(consumer), [])
        self.assertIn("no wildcards", logs.output[0])

    def test_a_position_that_is_no_commit_number_is_refused_at_once(self) -> None:
        edges, reader = self.cluster.edges, self.cluster.credential("careless", role="consumer")
        cases: list[Any] = [1.5, -1, 2**64]
        for after in [*cases, "123"]:
            with self.assertRaises(ValueError if isinstance(after, int) else TypeError):
                Consumer(edges, reader, after=after)
        with Consumer(edges, reader, name="careless") as consumer:
            for through in [*cases, None]:
                with self.assertRaises(ValueError if isinstance(through, int) else TypeError):
                    consumer.commit(through, timeout=1)

    def test_a_gateway_follows_its_prefix_with_a_named_position(self) -> None:
        edges, own = self.cluster.edges, self.cluster.credential("gw", "--follow", "commands/{name}/")
        with Client(edges, self.cluster.credential("control")) as control:
            for payload in (b"open", b"close"):
                with Consumer(edges, own, "commands/gw/", name="commands") as consumer:
                    self.assertEqual(catch_up(consumer), [])
                    control.publish("commands/gw/valve", payload)
                    batch = consumer.next(timeout=60)
                    self.assertEqual([r.payload for r in batch.records], [payload])
                    consumer.commit(batch.through)
        self.assertIn(b"commands/gw/", self.cluster.run("consumers"))
        with Consumer(edges, own, "commands/gw/", name="commands") as consumer:
            consumer.delete_position()
        self.assertNotIn(b"commands/gw/", self.cluster.run("consumers"))
        with Consumer(edges, own, "commands/") as consumer, self.assertRaisesRegex(ReadError, "no right"):
            consumer.next(timeout=60)

    def test_a_consumer_that_reaches_no_edge_says_why(self) -> None:
        reader = self.cluster.credential("lonely", role="consumer")
        self.cluster.signal("edges", 0, signal.SIGSTOP)
        self.addCleanup(self.cluster.signal, "edges", 0, signal.SIGCONT)
        with (
            Consumer(self.cluster.edges[:1], reader) as consumer,
            self.assertRaisesRegex(TimeoutError, "no greeting"),
        ):
            consumer.next(timeout=0.5)

    def test_a_position_passes_no_unread_record_and_an_own_one_may_be_zero(self) -> None:
        edges, reader = self.cluster.edges, self.cluster.credential("careful", role="consumer")
        with Client(edges, self.cluster.credential("clerk")) as client:
            for payload in (b"old", b"new"):
                client.publish("unread/t", payload)
                time.sleep(0.01)
        with Consumer(edges, reader, "unread/") as consumer:
            old, new = catch_up(consumer)
        with Consumer(edges, reader, "unread/", name="careful", since=new.time) as consumer:
            self.assertEqual(catch_up(consumer), [new])
            self.assertRaises(UnreadError, consumer.commit, new.commit)
        with Consumer(edges, reader, "unread/", name="careful", since=new.time, skip_unread=True) as consumer:
            self.assertEqual(catch_up(consumer), [new])
            consumer.commit(new.commit)
        with Consumer(edges, reader, "unread/", name="careful") as consumer:
            self.assertEqual(catch_up(consumer), [])
        with Consumer(edges, reader, "unread/", name="careful", after=0) as consumer:
            self.assertEqual(catch_up(consumer), [old, new])
        with Consumer(edges, reader, "unread/", name="careful", after=0, since=new.time) as consumer:
            self.assertEqual(catch_up(consumer), [new])
            consumer.commit(new.commit)
