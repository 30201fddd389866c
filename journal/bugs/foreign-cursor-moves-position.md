# Another cluster's cursor moved a position

- **Found by:** two independent testers (models).
- **How it showed:** Go's `CommitCursor` and Python's `commit` succeeded, and the name never got the records that it had passed.
- **Cause:** They parsed the cursor's cluster id and never compared it.
- **Fix:** It must be an id under which this consumer has been served, which allows for a salvage while it runs. On several groups, Go also keeps the higher of two cursors that wait to be stored, and gives no batch after one group's final error.
- **Test:** `TestAnotherClustersCursorMovesNoPosition` in `test`, `merge_test.go` in `internal/gateway/consumer`, and `tests/test_cursors.py` in Python.
- **Cost:** None.
