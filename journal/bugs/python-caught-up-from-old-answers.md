# On several groups, the Python consumer said `caught_up` from answers of any age

- **Found by:** an independent tester (a model).
- **How it showed:** A job that kept its consumer between runs was always one run behind.
- **Cause:** Each group's next batch is read ahead, and its word was believed however long it had lain.
- **Fix:** As in Go, it counts only for half a second, but for the first.
- **Test:** `test_an_answer_that_was_read_ahead_long_ago_does_not_say_caught_up` in `clients/python/tests/test_cursors.py`.
- **Cost:** After a pause, `caught_up` may take 2 s longer.
