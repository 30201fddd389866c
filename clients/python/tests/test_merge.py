"""The order in which a consumer takes its groups' batches."""

import math
import unittest
from unittest import mock

from harrowgate import merge
from harrowgate.batches import Batch, Place


class MergeTest(unittest.TestCase):
    def test_a_group_whose_commit_was_slow_lets_the_others_go_first_for_as_long(self) -> None:
        clock = self.enterContext(mock.patch.object(merge, "time"))
        clock.monotonic.return_value = 100.0
        batch = Batch([], 5, "", caught_up=False, released=False, cursor="5")
        readers = [mock.Mock(**{"next.return_value": batch}) for _ in range(2)]
        self.enterContext(mock.patch.object(merge, "Reader", side_effect=readers))
        terms = mock.Mock(keep_alive=2)
        terms._replace.return_value = mock.Mock(share=None, since=None)
        merged = merge.Merge(terms, [Place(), Place()])

        def commit_slowly(*_: object) -> None:
            clock.monotonic.return_value += 1

        def served() -> int:
            with merged._changed:
                for part in merged._parts:
                    while part.batch is None:
                        merged._read(part)
                        merged._changed.wait(0.01)
            return merged.next(math.inf).served_by

        merged.next(math.inf)
        merged.flush(math.inf)
        readers[1].commit = commit_slowly
        merged.commit([Place(), Place(after=5)], "", math.inf)
        self.assertEqual([served() for _ in range(4)], [0, 0, 0, 0])
        clock.monotonic.return_value += 1
        self.assertEqual([served() for _ in range(4)], [1, 0, 1, 0])
