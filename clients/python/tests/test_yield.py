"""Sessions that yield, in orders of events that a real cluster gives too rarely."""

import unittest
from typing import Any

from harrowgate import Ack, MayHaveRunError, receipts, wire
from harrowgate.publisher import Entry, Publisher
from harrowgate.wire import Reply, Result, Tenure

GREETING = wire.Greeting(b"a" * 16, 100, 30_000, format=2)
NONCE = slice(14, 30)
NOTHING_RAN = wire.Receipt(0, 0, 0, 0)


class YieldTest(unittest.TestCase):
    def setUp(self) -> None:
        """The first registration has had no slot, and the second has gone out with one write."""
        self.publisher = Publisher(window=4)
        self.publisher.connected(GREETING, 0.01, now=0)
        self.entries: list[Entry] = []
        self.writes: list[wire.Write] = []
        bare = self.write(now=0)
        self.answer(Result.REGISTERED, session=101, ended=True, receipt=NOTHING_RAN)
        self.assertEqual(self.poll(0), self.registration(1, 0, finished=bare[0][NONCE]))

    def write(self, now: float) -> list[bytes]:
        self.writes.append(wire.write("t", bytes([len(self.writes)])))
        self.entries.append(Entry(self.writes[-1]))
        self.publisher.waiting.append(self.entries[-1])
        return self.poll(now)

    def poll(self, now: float) -> list[bytes]:
        frames = self.publisher.poll(now)
        if frames and frames[-1][6:14] == bytes(8):
            self.nonce = frames[-1][NONCE]
        return frames

    def registration(self, first: int, *indexes: int, finished: bytes) -> list[bytes]:
        asked = wire.Registration(self.nonce, 110, 4, finished, Tenure.YIELD)
        return list(wire.submit(asked, first, [self.writes[i] for i in indexes]))

    def answer(self, result: Result, *replies: Reply, **fields: Any) -> None:
        answer = wire.Answer(result, False, False, 0, 110, 0, 0, self.nonce, None, 1, list(replies))
        self.publisher.answered(answer._replace(**fields), now=0)

    def grant(self, stay: int) -> None:
        self.answer(Result.REGISTERED, Reply(Result.APPLIED, 106, 0), session=105, yielded=True, stay=stay)

    def receipt(self) -> wire.Receipt:
        return wire.Receipt(105, 1, 0, receipts.extend(0, self.writes[0].checksum))

    def test_a_visit_needs_no_close_and_the_next_names_it(self) -> None:
        self.grant(stay=400)
        self.assertEqual(self.poll(3), [])
        self.assertFalse(self.publisher.has_work())
        before = self.nonce
        self.assertEqual(self.write(now=3), self.registration(1, 1, finished=before))

    def test_a_session_that_will_stay_is_used_again(self) -> None:
        self.grant(stay=10_000)
        self.assertEqual(self.write(now=2), list(wire.submit(105, 2, self.writes[1:])))

    def test_without_slots_a_write_waits_for_the_next_visit(self) -> None:
        self.assertEqual(self.write(now=0.001), [])
        before = self.nonce
        self.answer(
            Result.REGISTERED, Reply(Result.APPLIED, 106, 0), session=105, ended=True, receipt=self.receipt()
        )
        self.assertEqual(self.poll(0.01), self.registration(1, 1, finished=before))

    def test_a_lost_answer_ends_in_the_original_reply(self) -> None:
        self.answer(Result.STALE, Reply(Result.ALREADY_APPLIED, 106, 7), receipt=self.receipt())
        self.assertEqual(self.entries[0].outcome, Ack(106, 7))
        self.publisher.leaving = True
        self.assertEqual(self.poll(0), [wire.close(105, quiet=False, last=True)])

    def test_a_kept_reply_is_trusted_only_with_its_receipt(self) -> None:
        other = self.receipt()._replace(digest=1)
        self.answer(Result.STALE, Reply(Result.ALREADY_APPLIED, 106, 7), receipt=other)
        self.assertIsInstance(self.entries[0].outcome, MayHaveRunError)

    def test_a_gap_repeats_the_registration(self) -> None:
        self.answer(Result.GAP)
        self.assertEqual([frame[NONCE] for frame in self.poll(0.02)], [self.nonce])

    def test_leaving_closes_so_that_the_next_client_need_not_wait(self) -> None:
        self.grant(stay=400)
        self.publisher.leaving = True
        self.assertTrue(self.publisher.has_work())
        self.assertEqual(self.poll(0), [wire.close(105, quiet=False, last=True)])
