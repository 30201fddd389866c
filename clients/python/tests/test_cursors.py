"""Cursors, shares and restores, on real clusters."""

import contextlib
import shutil
import signal
import threading
import time
import unittest
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from unittest import mock

from harrowgate import (
    Batch,
    Client,
    Consumer,
    FencedError,
    GroupsError,
    HistoryError,
    OtherClusterError,
    ReadError,
    TruncatedError,
)
from harrowgate.batches import Place
from harrowgate.merge import Merge
from harrowgate.reader import Reader

from .cluster import Cluster

Ledger = dict[str, list[bytes]]


def read(consumer: Consumer, count: int = 0) -> tuple[Ledger, Batch]:
    """Read until the consumer has caught up, or until it has so many records."""
    got: Ledger = {}
    while True:
        batch = consumer.next(timeout=60)
        for record in batch.records:
            got.setdefault(record.credential, []).append(record.payload)
        if sum(map(len, got.values())) >= count if count else batch.caught_up:
            return got, batch


class GroupsTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster("--groups", "2", "--replicas", "3", "--edges", "1"))
        cls.cluster.credential("reader", role="consumer")
        for name in cls.names(range(2)):
            cls.cluster.credential(name)

    @staticmethod
    def names(groups: Iterable[int]) -> list[str]:
        return [f"meter{i}@group-{group}" for group in groups for i in range(3)]

    def test_the_first_cursor_from_a_time_is_at_that_time_in_every_group(self) -> None:
        edges, folder = self.cluster.edges, self.cluster.folder

        def write(payload: bytes) -> None:
            for group in range(2):
                with Client(edges, folder / f"{self.names([group])[0]}.pem") as client:
                    client.publish(self.id(), payload)

        write(b"old")
        time.sleep(0.3)
        since = datetime.now(UTC)
        time.sleep(0.3)
        write(b"new")
        with Consumer(edges, folder / "reader.pem", self.id(), all_groups=True, since=since) as consumer:
            batch = consumer.next(timeout=60)
        rest = self.cluster.run("consume", self.id(), "--after", batch.cursor).split()
        self.assertEqual([r.payload for r in batch.records] + rest, [b"new", b"new"])

    def test_a_cursor_from_a_time_is_at_that_time_in_a_group_that_was_stopped(self) -> None:
        edges, pem = self.cluster.edges, self.cluster.folder / "reader.pem"
        self.report("old", [0])
        time.sleep(0.3)
        since = datetime.now(UTC)
        time.sleep(0.3)
        unread = self.report("new", [0])
        for index in range(3):
            self.cluster.signal("replicas", index, signal.SIGSTOP)
        try:
            with Consumer(edges, pem, self.id(), all_groups=True, since=since) as consumer:
                batch = consumer.next(timeout=60)
        finally:
            for index in range(3):
                self.cluster.signal("replicas", index, signal.SIGCONT)
        with Consumer(edges, pem, self.id(), cursor=batch.cursor) as consumer:
            self.assertEqual(read(consumer)[0], unread)

    def test_a_late_refusal_is_not_blamed_on_the_next_commit(self) -> None:
        self.report("a")
        consumer = self.consumer("late")
        good = read(consumer)[1].cursor
        consumer.commit(good)
        consumer.flush()
        commit, released = Reader.commit, threading.Event()

        def refuse(reader: Reader, place: Place, cluster: str, until: float) -> None:
            if place.after == 2:
                released.wait()
            if place.after in {1, 2}:
                raise ReadError("refused")
            commit(reader, place, cluster, until)

        wait = Merge._wait  # The second refusal must come once the next commit waits.

        def release(merge: Merge, *times: float) -> None:
            released.set()
            wait(merge, *times)

        self.addCleanup(released.set)
        with mock.patch.object(Reader, "commit", refuse):
            self.assertRaises(ReadError, consumer.commit, good.split(".")[0] + ".1.2")
            with mock.patch.object(Merge, "_wait", release):
                consumer.commit(good)
                consumer.flush()

    def test_a_caller_that_takes_time_over_each_batch_catches_up_again(self) -> None:
        pem = self.cluster.folder / "reader.pem"
        with Consumer(self.cluster.edges, pem, self.id(), all_groups=True, keep_alive=0.1) as consumer:
            read(consumer)
            for _ in range(10):
                time.sleep(0.8)
                if consumer.next(timeout=60).caught_up:
                    return
        self.fail("it never caught up again")

    def test_a_group_whose_answers_are_always_stale_starves_no_other(self) -> None:
        pem = self.cluster.folder / "reader.pem"
        with Consumer(self.cluster.edges, pem, self.id(), all_groups=True, keep_alive=0.1) as consumer:
            read(consumer)
            with mock.patch("harrowgate.merge.STALE_AFTER", -60):
                served = []
                for _ in range(30):
                    time.sleep(0.05)
                    served.append(consumer.next(timeout=60).group)
        self.assertEqual(set(served[5:]), {0, 1})

    def report(self, text: str, groups: Iterable[int] = range(2)) -> Ledger:
        written = {name: [f"{text}{n}".encode() for n in range(3)] for name in self.names(groups)}
        for name, payloads in written.items():
            with Client(self.cluster.edges, self.cluster.folder / f"{name}.pem") as client:
                for payload in payloads:
                    client.publish(self.id(), payload)
        return written

    def consumer(
        self, name: str = "", cursor: str | None = None, share: tuple[int, int] | None = None
    ) -> Consumer:
        edges, reader = self.cluster.edges, self.cluster.folder / "reader.pem"
        consumer = Consumer(edges, reader, self.id(), name=name, cursor=cursor, share=share, all_groups=True)
        return self.enterContext(consumer)

    def test_one_cursor_reads_every_group_once(self) -> None:
        want = self.report("a")
        got: Ledger = {}
        cursor = ""
        while sum(map(len, got.values())) < 18:
            with self.consumer(cursor=cursor) as consumer:
                batch = next(batch for batch in consumer if batch.records)
            for record in batch.records[:4]:
                got.setdefault(record.credential, []).append(record.payload)
                cursor = batch.cursor_at(record)
        self.assertEqual(got, want)
        self.assertNotIn("harrowgate consumer", [thread.name for thread in threading.enumerate()])
        later = self.report("b", [1])
        self.assertEqual(read(self.consumer(cursor=cursor))[0], later)
        self.assertEqual(len(self.cluster.run("consume", self.id(), "--after", cursor).split()), 9)

        self.consumer("whole").commit(cursor)
        self.assertEqual(read(self.consumer("whole"))[0], later)
        self.consumer("whole").delete_position()
        self.assertNotIn(b"whole", self.cluster.run("consumers"))

    def test_a_cursor_passes_the_losses_that_it_was_told_of_and_no_later_one(self) -> None:
        with Client(self.cluster.edges, self.cluster.folder / f"{self.names([1])[0]}.pem") as client:
            for topic in ("a", "early", "a", "late", "a"):
                client.publish(f"{self.id()}/{topic}", topic.encode())

        def discard(topic: str) -> None:
            self.cluster.run("topics", f"{self.id()}/{topic}", "--delete", "--discard")

        discard("early")
        batch = next(batch for batch in self.consumer(cursor="") if batch.records)
        self.assertEqual((batch.released, batch.may_have_missed), (True, False))
        cursor = batch.cursor_at(batch.records[0])
        self.assertEqual(list(read(self.consumer(cursor=cursor))[0].values()), [[b"a", b"late", b"a"]])
        discard("late")
        with self.assertRaisesRegex(TruncatedError, "not yet read"):
            read(self.consumer(cursor=cursor))

    def test_a_reader_without_a_cursor_is_given_no_part(self) -> None:
        with Consumer(self.cluster.edges, self.cluster.folder / "reader.pem") as consumer:
            self.assertRaises(GroupsError, consumer.next, 60)
        self.assertRaises(GroupsError, self.consumer("numbers").commit, 3)
        for cursor in ("3", "1.1.1", "0" * 32 + ".1.1"):
            self.assertRaises(OtherClusterError, self.consumer(cursor=cursor).next, 60)
        for cursor in ("1..1", "x", "1-ab.1", "1." + "9" * 20):
            self.assertRaises(ValueError, self.consumer, cursor=cursor)

    def test_another_clusters_cursor_moves_no_position(self) -> None:
        want, named = self.report("a"), self.consumer("foreign")
        with self.assertRaises(OtherClusterError):
            named.commit("f" * 32 + read(self.consumer())[1].cursor[32:])
            named.flush()
        self.assertEqual(read(self.consumer("foreign"))[0], want)

    def test_an_answer_that_was_read_ahead_long_ago_does_not_say_caught_up(self) -> None:
        consumer = self.consumer()
        read(consumer)
        time.sleep(3)  # Each group's next answer comes after 2 s, and lies there.
        want = self.report("a")
        time.sleep(1)
        self.assertEqual(read(consumer)[0], want)

    def test_shares_divide_the_gateways_and_a_second_reader_fences_the_first(self) -> None:
        want, first = self.report("a"), self.consumer("shared", share=(0, 2))
        mine, batch = read(first)
        self.assertIn(b"1/2", self.cluster.run("consumers"))
        theirs, _ = read(self.consumer("shared", share=(1, 2)))
        self.assertEqual((mine | theirs, bool(mine), bool(theirs), mine.keys() & theirs), (want, 1, 1, set()))
        self.assertEqual(read(self.consumer("shared", share=(0, 2)))[0], mine)
        self.assertRaises(FencedError, first.commit, batch.cursor)
        self.assertRaises(FencedError, first.next, 60)
        with self.assertRaisesRegex(ReadError, "number of shares"):
            self.consumer("shared", share=(0, 3)).next(60)

    def test_one_of_two_workers_that_start_together_survives(self) -> None:
        def survives(worker: Consumer) -> bool:
            try:
                worker.commit(read(worker)[1].cursor)
                worker.flush()
            except FencedError:
                return False
            return True

        def start(worker: Consumer) -> None:
            with contextlib.suppress(FencedError):
                worker.next(60)

        with ThreadPoolExecutor(2) as pool:
            for attempt in range(20):
                name = f"rivals{attempt}"
                with self.consumer(name, share=(0, 1)) as one, self.consumer(name, share=(0, 1)) as other:
                    list(pool.map(start, (one, other)))
                    self.report("a", [0])
                    self.assertTrue(survives(one) or survives(other))

    def test_a_worker_replaces_one_whose_clock_was_ahead(self) -> None:
        want = self.report("a")
        for seconds in (60, 20 * 86400):
            with mock.patch("time.time_ns", return_value=time.time_ns() + seconds * 10**9):
                first = self.consumer(f"skewed{seconds}", share=(0, 1))
            cursor, second = read(first)[1].cursor, self.consumer(f"skewed{seconds}", share=(0, 1))
            self.assertEqual(read(second)[0], want)
            self.assertRaises(FencedError, first.commit, cursor)
            # So no late open of the first can take the share back.
            self.assertEqual(((second._terms.holder >> 32) - (first._terms.holder >> 32)) % 2**32, 1)

    def test_a_stopped_group_holds_up_only_its_own_records(self) -> None:
        running = self.consumer("steady")
        running.commit(read(running)[1].cursor)
        self.report("a", [0])
        read(running, 9)
        for index in range(3):
            self.cluster.signal("replicas", index, signal.SIGSTOP)
        try:
            others = self.report("b", [1])
            self.assertEqual(read(self.consumer("steady"), 9)[0], others)
            got, batch = read(running, 9)
            running.commit(batch.cursor)
            self.assertEqual(got, others)
            self.assertRaises(TimeoutError, running.flush, 0.2)
            self.assertRaises(TimeoutError, self.consumer("newcomer").next, 1)
        finally:
            for index in range(3):
                self.cluster.signal("replicas", index, signal.SIGCONT)
        running.flush()
        self.assertEqual(read(self.consumer("steady"))[0], {})


def back_up(cluster: Cluster) -> Callable[[], None]:
    """Copy the data of the primary, and return a function that takes the cluster back in time to it."""
    index = cluster.primary()["index"]
    copy, successor = cluster.folder / "copy", cluster.folder / "successor"

    def salvage() -> None:
        cluster.run("salvage", str(index), "--data", str(copy), "--out", str(successor))
        for new in list(successor.iterdir()):
            shutil.rmtree(cluster.folder / new.name, ignore_errors=True)
            new.replace(cluster.folder / new.name)

    def restore() -> None:
        cluster.restart(salvage)
        cluster.run("restore", "finish", "--deliver-commands")

    cluster.run("status", "--wait")
    cluster.restart(lambda: shutil.copytree(cluster.data(index), copy))
    return restore


class RestoreTest(unittest.TestCase):
    def test_a_lost_position_is_refused_and_a_name_goes_on(self) -> None:
        cluster = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        meter, reader = cluster.credential("meter"), cluster.credential("reader", role="consumer")

        def publish(text: bytes, count: int) -> Ledger:
            with Client(cluster.edges, meter) as client:
                for _ in range(count):
                    client.publish("t", text)
            return {"meter": [text] * count}

        def refusal(cursor: str | None) -> OtherClusterError:
            own = Consumer(cluster.edges, reader, cursor=cursor)
            with own, self.assertRaises(OtherClusterError) as raised:
                own.next(60)
            self.assertIsNotNone(raised.exception.cursor)
            return raised.exception

        named = self.enterContext(Consumer(cluster.edges, reader, name="billing"))
        publish(b"kept", 2)
        batch = read(named, 2)[1]
        first, cursor = batch.records[0], batch.cursor
        self.assertRaises(OtherClusterError, named.commit, "f" * 32 + cursor[32:])
        named.commit(cursor)
        restore = back_up(cluster)
        publish(b"lost", 5)
        _, lost = read(named, 5)
        restore()
        fresh = publish(b"new", 30)

        with Consumer(cluster.edges, reader, cursor=lost.cursor) as own:
            self.assertRaises(OtherClusterError, own.next, 60)
        # The first refusal is of the old cluster's id, and the second of the place.
        with Consumer(cluster.edges, reader, cursor=refusal(lost.cursor).cursor) as own:
            self.assertRaises(HistoryError, own.next, 60)
        resume = refusal(refusal(lost.cursor).cursor).cursor
        with Consumer(cluster.edges, reader, cursor=resume) as own:
            self.assertEqual(read(own)[0]["meter"][-30:], fresh["meter"])
        with Consumer(cluster.edges, reader, cursor=refusal(cursor).cursor) as behind:
            self.assertEqual(read(behind)[0], fresh)
        with Consumer(cluster.edges, reader) as everything:
            again = next(batch for batch in everything if batch.records).records[0]
        self.assertEqual((again.commit, again.view, again.view != 0), (first.commit, first.view, True))
        named.commit(lost.cursor)
        got, batch = read(named, 30)
        self.assertEqual((got, batch.rewound), (fresh, True))

    def test_a_reader_is_given_no_records_that_its_since_had_skipped(self) -> None:
        cluster = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        meter, reader = cluster.credential("meter"), cluster.credential("reader", role="consumer")

        def publish(text: bytes) -> None:
            with Client(cluster.edges, meter) as client:
                client.publish("t", text)

        publish(b"old")
        time.sleep(0.05)  # So that the records' times differ.
        publish(b"kept")
        with Consumer(cluster.edges, reader) as everything:
            since = read(everything, 2)[1].records[-1].time
        restore = back_up(cluster)
        named = self.enterContext(Consumer(cluster.edges, reader, name="n", since=since, skip_unread=True))
        publish(b"lost")
        self.assertEqual(read(named, 2)[0], {"meter": [b"kept", b"lost"]})
        restore()
        publish(b"new")
        self.assertEqual(read(named, 2)[0], {"meter": [b"kept", b"new"]})

    def test_readers_that_are_behind_go_on_though_their_opens_are_lost(self) -> None:
        cluster = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        meter, reader = cluster.credential("meter"), cluster.credential("reader", role="consumer")

        def worker() -> Consumer:
            return self.enterContext(Consumer(cluster.edges, reader, name="shared", share=(0, 1)))

        with Client(cluster.edges, meter) as client:
            client.publish("t", b"kept")
        read(worker(), 1)
        restore = back_up(cluster)
        named, later = self.enterContext(Consumer(cluster.edges, reader, name="new")), worker()
        commit = read(named, 1)[1].records[0].commit
        read(hung := worker(), 1)
        read(later, 1)
        restore()
        named.commit(commit)
        later.commit(commit)

        replacement = worker()
        replacement.next(60)
        self.assertRaises(FencedError, later.commit, commit)
        self.assertRaises(FencedError, hung.commit, commit)
        replacement.commit(commit)
