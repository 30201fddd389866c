# A good commit failed with the refusal of the one before it

**Found by** `TestAnotherClustersCursorMovesNoPosition`, in a run with [delayed connections](../chance-failures.md#finding-them).

**How it showed.** On three groups, `CommitCursor` with another cluster's cursor was refused, and so was the next one, with the right cursor.

**Cause.** The first group's refusal ends the call. A slower group's refusal came during the next call, and was taken for its outcome. That group also kept the wrong cursor's place, if that was higher.

**Fix.** A place of another cluster always replaces one that has yet to be stored, and a refusal counts only for the cluster whose place is wanted.

**Test.** `TestALateRefusalIsNotBlamedOnTheNextCommit`. The Python client had the same bug: `test_a_late_refusal_is_not_blamed_on_the_next_commit`.
