# The label in Python's hello never changed

- **Found by:** an independent tester (a model).
- **How it showed:** It was the same after midnight, so a device could be followed.
- **Cause:** It was computed when the credential was loaded.
- **Fix:** It is computed for each hello.
- **Test:** `test_the_label_in_a_hello_changes_with_the_day` in `clients/python/tests/test_slow.py`.
- **Cost:** None.
