# A polling Python consumer starved a group

- **Found by:** an independent tester (a model).
- **How it showed:** With three groups and a timeout below the round trip, only the empty batches of two idle groups came.
- **Cause:** The answer to a recheck went first even if it was stale again, which asked for another, and it moved the turn.
- **Fix:** Only a fresh answer goes first, and the turn stays where it was.
- **Test:** `test_a_group_whose_answers_are_always_stale_starves_no_other` in `clients/python/tests/test_cursors.py`.
- **Cost:** None.
