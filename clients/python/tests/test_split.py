"""Consumers of a real cluster whose groups are split."""

import unittest

from harrowgate import Client, Consumer, GroupsError

from .cluster import Cluster
from .test_cursors import Ledger, read

_METERS = [f"meter{i}" for i in range(12)]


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
