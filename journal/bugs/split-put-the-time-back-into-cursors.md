# A split put the time back into a reader's cursors

- **Found by:** reading the code, by a model. No release had it.
- **How it showed:** After a split, the cursors of a Go or Python reader that had begun at a time ended with `.t` and that time again, until the new group answered. 0.5.0 refuses such a cursor.
- **Cause:** The new group's place is its parent's, but the reader forgot that this already took account of the time.
- **Fix:** The new group inherits that fact too.
- **Test:** `TestASplitDoesNotPutTheTimeBackIntoACursor`, and its namesake in Python.
