"""Consumers of a real cluster whose groups are split."""

import signal
import unittest
from datetime import UTC, datetime

from harrowgate import Client, Consumer, GroupsError
from harrowgate.batches import Cursor, Place
from harrowgate.groups import Groups, Origin, Told

from .cluster import Cluster
from .test_cursors import Ledger, read

_METERS = [f"meter{i}" for i in range(12)]


class LostSplitTest(unittest.TestCase):
    def test_a_cursor_goes_back_to_the_earliest_place_of_the_lost_groups(self) -> None:
        cursor = Cursor("old", (Place(300, 7), Place(150, 7), Place(80, 7)))
        for groups, wanted in (
            (Groups(1), [80]),
            (Groups(3, (Origin(0, 100), Origin(1, 9000))), [80, 80]),
            (Groups(3, (Origin(0, 50), Origin(0, 70))), [300, 150, 80]),
        ):
            self.assertEqual([place.after for place in groups.adopt("new", cursor).places], wanted)

    def test_only_another_cluster_can_have_lost_a_split(self) -> None:
        told = Told()
        told.hear("old", Groups(2, (Origin(0, 100),)))
        for cluster in "old", "new":
            told.hear(cluster, Groups(1))
            self.assertEqual(told.undone, cluster == "new")


class SplitTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        self.pems = {name: self.cluster.credential(name, "--topics", "meters/") for name in _METERS}
        self.reader = self.cluster.credential("reader", role="consumer")

    def write(self, label: str) -> Ledger:
        written = {name: [f"{label}{n}".encode() for n in range(2)] for name in _METERS}
        for name, payloads in written.items():
            with Client(self.cluster.edges, self.pems[name]) as client:
                for payload in payloads:
                    client.publish(f"meters/{name}", payload)
        return written

    def split(self, group: int) -> None:
        self.cluster.run("split", str(group), "--force")
        self.cluster.run("status", "--wait", "--timeout", "120s")

    def test_a_split_does_not_put_the_time_back_into_a_cursor(self) -> None:
        since = datetime(2001, 1, 1, tzinfo=UTC)
        reader = self.enterContext(Consumer(self.cluster.edges, self.reader, since=since, all_groups=True))
        self.write("a")
        read(reader, 24)
        self.split(0)
        self.write("b")
        count = 0
        while count < 24:
            batch = reader.next(timeout=60)
            count += len(batch.records)
            self.assertNotIn(".t", batch.cursor)

    def test_consumers_go_on_through_two_splits(self) -> None:
        edges, pem = self.cluster.edges, self.reader
        worker = self.enterContext(Consumer(edges, pem, "meters/", name="w", share=(0, 1), all_groups=True))
        numbered = self.enterContext(Consumer(edges, pem, "meters/"))
        first = self.write("a")
        got, early = read(worker, 24)
        self.assertEqual(got, first)
        read(numbered, 24)

        self.split(0)
        second = self.write("b")
        worker.commit(early.cursor)
        worker.flush()
        got, batch = read(worker, 24)
        self.assertEqual(got, second)
        with self.assertRaises(GroupsError):
            numbered.next(timeout=60)

        third = self.write("c")  # The worker reads some ahead, and must not give them twice.
        self.split(1)
        worker.commit(batch.cursor)
        worker.flush()
        self.assertEqual(read(worker, 24)[0], third)
        self.assertEqual(read(worker)[0], {})

        with Consumer(edges, pem, "meters/", name="w", share=(0, 1), all_groups=True) as successor:
            self.assertEqual(read(successor)[0], third)
        with Consumer(edges, pem, "meters/", cursor=early.cursor) as sleeper:
            self.assertEqual(read(sleeper)[0], {name: second[name] + third[name] for name in _METERS})
        with Consumer(edges, pem, "meters/", cursor="") as auditor:
            served = set()
            while True:
                batch = auditor.next(timeout=60)
                served |= {(batch.group, batch.served_by) for r in batch.records if r.payload == b"a0"}
                if batch.caught_up:
                    break
            self.assertEqual(served, {(0, 0), (0, 1), (0, 2)})

    def test_a_consumer_goes_on_through_a_split_whose_primary_freezes(self) -> None:
        edges, pem = self.cluster.edges, self.reader
        worker = self.enterContext(Consumer(edges, pem, "meters/", name="w", all_groups=True))
        first = self.write("a")
        got, batch = read(worker, 24)
        self.assertEqual(got, first)

        primary = self.cluster.primary()["index"]
        self.cluster.run("split", "0")
        self.cluster.signal("replicas", primary, signal.SIGSTOP)
        try:
            worker.commit(batch.cursor)
            second = self.write("b")
            got, batch = read(worker, 24)
        finally:
            self.cluster.signal("replicas", primary, signal.SIGCONT)
        self.assertEqual(got, second)
        self.cluster.run("status", "--wait", "--timeout", "120s")

        third = self.write("c")
        worker.commit(batch.cursor)
        worker.flush()
        self.assertEqual(read(worker, 24)[0], third)
        with Consumer(edges, pem, "meters/", name="w", all_groups=True) as successor:
            self.assertEqual(read(successor)[0], third)
