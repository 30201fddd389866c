"""The last tag is never older than the question for it."""

import unittest

import harrowgate
from harrowgate import wire
from harrowgate.publisher import Publisher

from .cluster import Cluster
from .test_publisher import NONCE, SESSION


class TagTest(unittest.TestCase):
    def test_it_counts_the_writes_submitted_before(self) -> None:
        with Cluster() as cluster:
            credential = cluster.credential("gw", "--topics", "t")
            with harrowgate.Client(cluster.edges, credential) as client:
                for tag in range(1, 51):
                    client.submit("t", b"", tag=tag)
                self.assertEqual(client.last_applied_tag(), 50)

    def test_a_withheld_answer_does_not_answer_a_later_question(self) -> None:
        publisher = Publisher(window=2)
        publisher.connected(wire.Greeting(b"a" * 16, 100, 30_000, format=2), 0.01, now=0)

        def answer(tag: int) -> wire.Answer:
            nonce = publisher.poll(0)[-1][NONCE]
            granted = wire.Answer(
                wire.Result.REGISTERED, False, False, SESSION, 110, 0, 0, nonce, None, 0, []
            )
            return granted._replace(last_tag=wire.LastTag(tag, 105, forgotten=False))

        publisher.ask_tag()
        withheld = answer(1)
        publisher.ask_tag()
        publisher.answered(withheld, now=0)
        self.assertIsNone(publisher.last_tag)
        publisher.answered(answer(2), now=0)
        self.assertEqual(publisher.last_tag, wire.LastTag(2, 105, forgotten=False))

    def test_every_error_that_a_write_can_end_with_is_exported(self) -> None:
        for name, error in vars(harrowgate.outcomes).items():
            if name.endswith("Error"):
                self.assertIs(getattr(harrowgate, name), error)
