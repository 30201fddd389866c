import json
import struct
import time
import unittest
from contextlib import suppress
from unittest import mock

from harrowgate import Client, Consumer, DidNotRunError, WriteError
from harrowgate.readlink import Question, ReadLink

from .cluster import Cluster

POSITION, ADVANCE_OPTIONAL, DEFERRED = 10, 6, 18


class FullDiskTest(unittest.TestCase):
    def test_a_write_after_a_pause_did_not_run(self) -> None:
        cluster = self.enterContext(Cluster("--replicas", "3", "--disk-budget", "16MiB"))
        with Client(cluster.edges, cluster.credential("meter")) as meter:
            meter.publish("meters/7", b"first")
            while b'"refused":"all' not in cluster.run("status", "--json"):
                bulk = Client(cluster.edges, cluster.credential(f"bulk-{time.monotonic_ns()}"))
                with suppress(WriteError):
                    for _ in range(16):
                        bulk.publish("meters/bulk", bytes(60_000), timeout=0.5)
                with suppress(WriteError):
                    bulk.close(timeout=0)
            time.sleep(5)  # The pause, after which only its voucher lets a write go at once.
            self.assertRaises(DidNotRunError, meter.publish, "meters/7", b"second", timeout=3)

    def test_a_declined_commit_is_kept_and_stored_by_close(self) -> None:
        cluster, ask, offers = self.enterContext(Cluster()), ReadLink.ask, []

        def decline(link: ReadLink, question: Question, *more: float) -> bytes:
            kind, body = question[:2]
            if kind != POSITION or body[8] & 15 != ADVANCE_OPTIONAL:
                return ask(link, question, *more)
            offers.append(body)
            return body[:8] + struct.pack("<BQ", DEFERRED, 0)

        def position() -> int:
            return int(json.loads(cluster.run("consumers", "--json"))["consumers"][0]["position"])

        with Client(cluster.edges, cluster.credential("meter")) as client:
            client.publish("meters/7", b"41.9 kWh")
        reader = cluster.credential("billing", role="consumer")
        with mock.patch.object(ReadLink, "ask", decline):
            with Consumer(cluster.edges, reader, "meters/", name="billing") as consumer:
                while not (batch := consumer.next(timeout=60)).records:
                    pass
                consumer.commit(batch.cursor)
                self.assertEqual(len(offers), 1)
                self.assertLess(position(), batch.records[0].commit)
            self.assertEqual(position(), batch.through)
