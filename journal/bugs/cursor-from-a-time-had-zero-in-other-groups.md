# A cursor of a read from a time led back to other groups' oldest records

**Found by** an independent test, by a model.

**How it showed.** On two groups, going on from the first cursor of `consume --since` gave 106 records in place of 6.

**Cause.** The first batch was handed out before the other groups had said where that time lies, and a cursor has no time in it.

**Fix.** The Go and Python consumers hold the first batch back until every group has answered, and put each group's place before its first record. A group that is silent for 2 s still has 0, so that it holds up no other. Going on from such a cursor repeats that group's older records.

**Tests.** `TestTheFirstCursorOfAReadFromATimeIsAtThatTimeInEveryGroup`, and the same in Python's `test_cursors.py`.
