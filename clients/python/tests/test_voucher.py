"""One round trip for a write after a pause."""

import time
import unittest
from typing import Any

from harrowgate import Ack, Client, MayHaveRunError, receipts, wire
from harrowgate.connection import load_credential, parse_address
from harrowgate.publisher import Entry, Publisher
from harrowgate.wire import Reply, Result

from .cluster import Cluster, dial

GREETING = wire.Greeting(b"a" * 16, 100, 30_000)
NONCE = slice(14, 30)
DAY = 86_400


class VoucherTest(unittest.TestCase):
    def setUp(self) -> None:
        """The client has written once, and holds a voucher for a week. Its second write waits."""
        self.publisher, self.entry = Publisher(window=2), Entry(wire.write("t", b"2"))
        self.write = self.entry.write
        self.publisher.waiting.append(Entry(wire.write("t", b"1")))
        self.publisher.connected(GREETING, 0.01, now=0)
        self.poll(0)
        self.first = self.nonce
        self.answer(0, Result.REGISTERED, yielded=True, stay=30_000, voucher=7 * DAY)
        self.publisher.poll(0)
        self.answer(
            0, Result.OK, nonce=None, yielded=True, stay=30_000, replies=[Reply(Result.APPLIED, 110, 0)]
        )
        self.publisher.waiting.append(self.entry)

    def poll(self, now: float) -> bytes:
        (frame,) = self.publisher.poll(now)
        self.nonce = frame[NONCE]
        return frame

    def answer(self, now: float, result: Result, **fields: Any) -> None:
        session = 0 if result is Result.STALE else 101
        answer = wire.Answer(result, False, False, session, 110, 0, 0, self.nonce, None, 1, [])
        self.publisher.answered(answer._replace(**fields), now)

    def expect(self, now: float, since: int, *writes: wire.Write) -> None:
        sent = self.poll(now)
        registration = wire.Registration(self.nonce, since, 2, self.first, wire.Tenure.YIELD)
        self.assertEqual([sent], list(wire.submit(registration, len(writes), list(writes))))

    def test_after_a_short_pause_the_write_goes_with_a_new_registration(self) -> None:
        self.expect(5, 110, self.write)

    def test_a_greeting_does_not_raise_the_since(self) -> None:
        self.publisher.connected(GREETING._replace(commit=900), 0.01, now=DAY)
        self.expect(DAY, 110, self.write)

    def test_after_half_the_term_it_asks_first(self) -> None:
        self.expect(4 * DAY, 110)

    def test_in_another_cluster_it_asks_first(self) -> None:
        self.publisher.connected(wire.Greeting(b"b" * 16, 900, 30_000), 0.01, now=DAY)
        self.first = wire.NO_NONCE
        self.expect(DAY, 900)

    def test_a_write_left_over_by_a_session_known_only_from_its_receipt_asks_first(self) -> None:
        self.publisher._forget()  # The first session is over, but its standing lasts for 4 s.
        self.publisher.waiting.append(Entry(wire.write("t", b"3")))
        self.poll(1)
        receipt = wire.Receipt(120, 1, 0, receipts.extend(0, self.write.checksum))
        self.answer(1, Result.STALE, commit=130, receipt=receipt, voucher=7 * DAY)
        self.first = self.nonce
        registration = self.publisher.poll(1)[-1]
        asking = wire.Registration(registration[NONCE], 130, 2, self.first, wire.Tenure.YIELD)
        self.assertEqual([registration], list(wire.submit(asking, 0, [])))

    def test_a_write_that_is_newer_than_a_salvage_is_sent_again(self) -> None:
        self.poll(DAY)
        self.answer(DAY + 0.1, Result.STALE, refused_for=1000)
        self.assertEqual(list(self.publisher.waiting), [self.entry])
        self.expect(DAY + 0.1, 110)

    def test_a_write_that_is_newer_than_a_history_with_lower_numbers_is_sent_again(self) -> None:
        self.poll(DAY)
        self.answer(DAY + 0.1, Result.INVALID, commit=7, refused_for=1000)
        self.assertEqual(list(self.publisher.waiting), [self.entry])
        self.expect(DAY + 0.1, 7)

    def test_a_write_whose_nonce_such_a_history_has_not_barred_is_unknown(self) -> None:
        self.poll(DAY)
        self.answer(DAY, Result.INVALID, commit=7)
        self.assertIsInstance(self.entry.outcome, MayHaveRunError)

    def test_a_write_that_is_older_than_a_salvage_is_unknown(self) -> None:
        self.poll(DAY)
        self.answer(DAY + 2, Result.STALE, refused_for=1000)
        self.assertIsInstance(self.entry.outcome, MayHaveRunError)

    def test_a_write_with_an_unanswered_copy_is_unknown_after_a_salvage(self) -> None:
        self.assertEqual(self.poll(DAY), self.poll(DAY + 2))
        self.answer(DAY + 2, Result.STALE, refused_for=60_000)
        self.assertIsInstance(self.entry.outcome, MayHaveRunError)


class ClusterVoucherTest(unittest.TestCase):
    def test_a_write_after_a_pause_is_one_request_and_survives_other_programs(self) -> None:
        cluster = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        credential = cluster.credential("meter")

        def others(count: int) -> None:
            for _ in range(count):
                with Client(cluster.edges, credential) as other:
                    other.publish("t", b"other")

        others(8)  # They would hold all the credential's vouchers, if they did not return them.
        connection = dial(parse_address(cluster.edges[0]), load_credential(credential))
        self.addCleanup(connection.socket.close)
        publisher = Publisher(window=1)
        publisher.connected(connection.greeting, 0.01, now=0)

        def requests(now: float) -> int:
            entry, count = Entry(wire.write("t", b"own")), 0
            publisher.waiting.append(entry)
            while entry.outcome is None:
                frames, began = publisher.poll(now), time.monotonic()
                count += len(frames)
                connection.outgoing.extend(map(memoryview, frames))
                connection.flush()
                connection.socket.settimeout(60)
                for _ in frames:
                    answer = next(f for f in connection.receive() if isinstance(f, wire.Answer))
                    publisher.answered(answer, now)
                if not frames:
                    time.sleep(0.01)
                    now += time.monotonic() - began
            self.assertIsInstance(entry.outcome, Ack)
            return count

        requests(0)
        self.assertEqual(requests(DAY), 1)
        others(4)
        requests(2 * DAY)
