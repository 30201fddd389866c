"""Orders of events that a real cluster gives too rarely to test there."""

import unittest
from typing import Any

from harrowgate import Ack, DidNotRunError, LateError, MayHaveRunError, TimeUnknownError, wire
from harrowgate.publisher import Entry, Publisher
from harrowgate.wire import Reply, Result

GREETING = wire.Greeting(b"a" * 16, 100, 30_000)
SESSION = 101
NONCE = slice(14, 30)


def applied(request: int) -> Reply:
    return Reply(Result.APPLIED, SESSION + request, request - 1)


class PublisherTest(unittest.TestCase):
    def setUp(self) -> None:
        """Three writes and a window of two; the second registration has gone out with the first two."""
        self.publisher = Publisher(window=2)
        self.entries = [Entry(wire.write("t", bytes([i]))) for i in range(3)]
        self.writes = [entry.write for entry in self.entries]
        self.publisher.waiting.extend(self.entries)
        self.publisher.connected(GREETING, 0.01, now=0)
        self.nonce = self.publisher.poll(0)[0][NONCE]
        self.answer(Result.REGISTERED, 0, ended=True, receipt=wire.Receipt(0, 0, 0, 0))
        self.finished = self.nonce
        self.sent = self.publisher.poll(0)
        self.nonce = self.sent[0][NONCE]

    def answer(self, result: Result, first: int = 1, *replies: Reply, **fields: Any) -> None:
        nonce = None if result in (Result.OK, Result.SESSION_ENDED) else self.nonce
        answer = wire.Answer(result, False, False, SESSION, 110, 0, 0, nonce, None, first, list(replies))
        self.publisher.answered(answer._replace(**fields), now=0)

    def outcomes(self) -> list[type]:
        return [type(entry.outcome) for entry in self.entries]

    def test_a_timeout_repeats_the_same_bytes(self) -> None:
        self.assertEqual(self.publisher.poll(0.1), [])
        self.assertEqual(self.publisher.poll(1), self.sent)

    def test_retry_later_waits_for_the_hint_and_keeps_the_nonce(self) -> None:
        self.answer(Result.RETRY_LATER, session=0, retry_after=2000)
        self.assertEqual(self.publisher.poll(1.9), [])
        self.assertEqual(self.publisher.poll(3.1), self.sent)

    def test_a_gap_before_answered_writes_is_a_restored_session_unless_it_is_late(self) -> None:
        self.answer(Result.REGISTERED, 1, applied(1), applied(2))
        self.publisher.poll(0)
        self.answer(Result.OK, 3, Reply(Result.GAP, 0, 0), next=2, commit=105)
        self.assertIsNone(self.entries[2].outcome)
        self.answer(Result.OK, 3, Reply(Result.GAP, 0, 0), next=2, commit=9000)
        self.assertEqual(self.outcomes(), [Ack, Ack, MayHaveRunError])

    def test_a_write_in_a_session_is_withdrawn_once_every_copy_is_dropped(self) -> None:
        for full in (False, True):
            self.setUp()
            self.answer(Result.REGISTERED, 1, applied(1), applied(2))
            self.assertEqual(self.publisher.poll(0), self.publisher.poll(1))
            for session, first in ((SESSION, 2), (SESSION + 1, 3), (SESSION, 3), (SESSION, 3)):
                self.assertFalse(self.publisher.give_up(self.entries[2], "timed out"))
                self.publisher.dropped(wire.Dropped(wire.NO_NONCE, 1, session, first, full))
            self.assertTrue(self.publisher.give_up(self.entries[2], "timed out"))
            self.publisher.waiting.append(later := Entry(wire.write("t", b"later")))
            self.assertEqual(self.publisher.poll(1), list(wire.submit(SESSION, 3, [])))
            self.answer(Result.OK, 0, next=3)
            self.assertEqual(self.publisher.poll(1), list(wire.submit(SESSION, 3, [later.write])))

    def test_a_grant_ends_the_wait(self) -> None:
        self.answer(Result.RETRY_LATER, session=0, retry_after=2000)
        self.answer(Result.REGISTERED, 1, applied(1), applied(2))
        self.assertEqual(self.publisher.poll(0), list(wire.submit(SESSION, 3, self.writes[2:])))

    def test_a_reply_out_of_order_does_not_move_the_window(self) -> None:
        self.answer(Result.REGISTERED, 2, applied(2))
        self.assertEqual(self.publisher.poll(0), [])
        self.assertIsNone(self.entries[1].outcome)
        self.answer(Result.OK, 1, applied(1))
        self.assertEqual([entry.outcome for entry in self.entries], [Ack(102, 0), Ack(103, 1), None])

    def test_a_gap_repeats_from_the_oldest(self) -> None:
        self.answer(Result.REGISTERED, 2, Reply(Result.GAP, 0, 0))
        self.assertEqual(self.publisher.poll(0.02), list(wire.submit(SESSION, 1, self.writes[:2])))

    def test_answers_about_other_sessions_are_ignored(self) -> None:
        self.answer(Result.REGISTERED, 1, applied(1), nonce=b"x" * 16)
        self.answer(Result.OK, 1, applied(1))
        self.answer(Result.REGISTERED, 0)
        self.answer(Result.STALE)
        self.answer(Result.SESSION_ENDED, session=7)
        self.assertEqual(len(self.publisher), 3)

    def test_a_receipt_that_denies_a_reply_is_not_trusted(self) -> None:
        self.answer(Result.REGISTERED, 2, applied(2))
        self.answer(Result.SESSION_ENDED, receipt=wire.Receipt(0, 0, 0, 0))
        self.assertEqual(self.outcomes(), [MayHaveRunError, Ack, type(None)])

    def test_after_stale_without_a_receipt_no_write_rides(self) -> None:
        self.answer(Result.STALE, session=0)
        self.assertEqual(self.outcomes(), [MayHaveRunError, MayHaveRunError, type(None)])
        sent = self.publisher.poll(0)
        self.assertNotEqual(sent[0][NONCE], self.nonce)
        registration = wire.Registration(sent[0][NONCE], 110, 2, self.finished, wire.Tenure.YIELD)
        self.assertEqual(sent, list(wire.submit(registration, 0, [])))

    def test_no_write_rides_on_a_first_greeting(self) -> None:
        self.publisher = Publisher(window=2)
        entry = Entry(self.writes[0])
        self.publisher.waiting.append(entry)
        self.publisher.connected(GREETING, 0.01, now=0)
        self.nonce = self.publisher.poll(0)[0][NONCE]
        self.answer(Result.STALE, session=0)
        self.assertIsNone(entry.outcome)

    def test_after_a_pause_a_write_waits_for_word_of_its_session(self) -> None:
        self.answer(Result.REGISTERED, 1, applied(1), applied(2))
        self.assertEqual(self.publisher.poll(5), list(wire.submit(SESSION, 0, [])))
        self.answer(Result.SESSION_ENDED, commit=200)  # Others have used the credential since.
        sent = self.publisher.poll(5)
        registration = wire.Registration(sent[0][NONCE], 200, 2, self.nonce, wire.Tenure.YIELD)
        self.assertEqual(sent, list(wire.submit(registration, 0, [])))
        self.assertEqual(self.outcomes(), [Ack, Ack, type(None)])

    def test_on_a_new_connection_a_write_waits_for_word_of_its_session(self) -> None:
        self.answer(Result.REGISTERED, 1, applied(1), applied(2))
        self.publisher.connected(GREETING, 0.01, now=0)
        self.assertEqual(self.publisher.poll(0), list(wire.submit(SESSION, 0, [])))
        self.answer(Result.OK, 0, next=3)
        self.assertEqual(self.publisher.poll(0), list(wire.submit(SESSION, 3, self.writes[2:])))

    def test_a_repeat_after_its_deadline_cannot_run_by_any_clock(self) -> None:
        self.answer(Result.REGISTERED, 1, applied(1))
        self.publisher.waiting.clear()
        self.entries[1].due, self.entries[1].deadline = 2, 1_002_000
        self.assertEqual(
            self.publisher.poll(3), list(wire.submit(SESSION, 2, [wire.marked(self.writes[1], 0, 1)]))
        )

    def test_a_write_that_is_refused_as_late_before_its_time_is_tried_again(self) -> None:
        self.entries[1].due = 60
        self.answer(Result.REGISTERED, 1, applied(1), Reply(Result.REFUSED, 103, 3))
        self.assertEqual(list(self.publisher.waiting), self.entries[1:])

    def test_it_is_not_tried_again_behind_a_later_write(self) -> None:
        self.entries[0].due = 60
        self.answer(Result.REGISTERED, 1, Reply(Result.REFUSED, 102, 3), applied(2))
        self.assertEqual(self.outcomes(), [TimeUnknownError, Ack, type(None)])

    def test_a_write_whose_deadline_a_lost_count_has_ended_is_tried_again(self) -> None:
        self.entries[1].due = 60
        self.answer(Result.REGISTERED, 1, applied(1), Reply(Result.REFUSED, 103, 4))
        self.assertEqual(list(self.publisher.waiting), self.entries[1:])

    def test_only_a_write_whose_time_has_passed_is_called_late(self) -> None:
        self.entries[0].due = self.entries[1].due = -1
        self.answer(Result.REGISTERED, 1, Reply(Result.REFUSED, 102, 3), Reply(Result.REFUSED, 103, 4))
        self.assertEqual(self.outcomes(), [LateError, TimeUnknownError, type(None)])

    def test_a_deadline_that_only_the_readings_doubt_has_ended_is_called_late(self) -> None:
        for refused_at, outcome in ((9.017, LateError), (9.010, TimeUnknownError)):
            publisher, timed = Publisher(window=2), Entry(self.writes[0], due=9.020)
            publisher.connected(GREETING, 0.01, now=0)
            publisher.waiting.extend([timed, Entry(self.writes[1])])
            self.assertTrue(publisher.asks_clock(0))
            publisher._clock.read(1_000_000, now=0.001)  # After 9 s, drift may have cost 3.6 ms more.
            nonce = publisher.poll(9)[0][NONCE]
            answer = wire.Answer(Result.REGISTERED, False, False, SESSION, 110, 0, 0, nonce, None, 0, [])
            publisher.answered(answer, now=9)
            publisher.poll(9)
            replies = [Reply(Result.REFUSED, 102, 3), applied(2)]
            publisher.answered(answer._replace(first=1, replies=replies), now=refused_at)
            self.assertIs(type(timed.outcome), outcome)

    def test_a_conflict_leaves_the_session(self) -> None:
        self.answer(Result.REGISTERED, 1, Reply(Result.CONFLICT, 0, 0))
        self.assertEqual(self.outcomes(), [MayHaveRunError, MayHaveRunError, type(None)])

    def test_another_cluster_gets_no_write_that_was_sent(self) -> None:
        self.publisher.connected(wire.Greeting(b"b" * 16, 5, 30_000), 0.01, now=0)
        sent = self.publisher.poll(0)
        registration = wire.Registration(sent[0][NONCE], 5, 2, bytes(16), wire.Tenure.YIELD)
        self.assertEqual(sent, list(wire.submit(registration, 0, [])))
        self.answer(Result.REGISTERED, 0, nonce=registration.nonce)
        self.assertEqual(self.publisher.poll(0), list(wire.submit(SESSION, 1, self.writes[2:])))
        self.assertEqual(self.outcomes(), [MayHaveRunError, MayHaveRunError, type(None)])

    def test_a_turn_ends_with_a_quiet_close_and_a_new_registration(self) -> None:
        self.answer(Result.REGISTERED, 1, applied(1), applied(2), pressure=True)
        close, again = self.publisher.poll(0.3)
        self.assertEqual(close, wire.close(SESSION, quiet=True))
        registration = wire.Registration(again[NONCE], 110, 2, self.nonce, wire.Tenure.YIELD)
        self.assertEqual([again], list(wire.submit(registration, 1, self.writes[2:])))

    def test_stopping_tells_sent_from_unsent(self) -> None:
        self.publisher.stop("closed")
        self.assertEqual(self.outcomes(), [MayHaveRunError, MayHaveRunError, DidNotRunError])
