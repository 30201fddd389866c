# Python took a bad position for a failure of the edges

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** `Consumer(after="123")`, `after=-1` and `commit(None)` dialled until their timeout, if they had one.
- **Cause:** The error of packing the request was caught as if an edge had sent a bad frame.
- **Fix:** The consumer checks these numbers when it is given them.
- **Test:** `test_a_position_that_is_no_commit_number_is_refused_at_once`.
- **Cost:** None.
