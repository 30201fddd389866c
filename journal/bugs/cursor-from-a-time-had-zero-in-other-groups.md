# A cursor of a read from a time led back to other groups' oldest records

**Found by** an independent test, by a model.

**How it showed.** On two groups, going on from the first cursor of `consume --since` gave 106 records in place of 6.

**Cause.** The first batch was handed out before the other groups had said where that time lies, and a cursor had no time in it.

**Fix.** The Go and Python consumers hold the first batch back until every group has answered, and put each group's place before its first record. A group that is silent for 2 s must hold up no other. So until it answers, the cursor ends with the time, and Go, Python and HTTPS readers go on from that time.
The cost is that version 0.5.0 refuses such a cursor. A named position has no time, and stays where it was in that group.

**Tests.** `TestTheFirstCursorOfAReadFromATimeIsAtThatTimeInEveryGroup`, `TestACursorFromATimeIsAtThatTimeInAGroupThatWasStopped`, and the same in Python's `test_cursors.py`.
