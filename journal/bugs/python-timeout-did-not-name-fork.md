# A forked child's timeout did not name the fork

- **Found by:** an independent tester (a model).
- **How it showed:** Parent and child wrote through one `Client`, and the child timed out with "another client is using this credential".
- **Cause:** A credential has one session, so the two take turns.
- **Fix:** The cause now names the fork and the remedy. It is not refused at once, since a child whose parent has ended or pauses does get the session.
- **Test:** `test_a_child_that_waits_for_its_parents_session_names_the_fork` in `clients/python/tests/test_slow.py`.
- **Cost:** None.
