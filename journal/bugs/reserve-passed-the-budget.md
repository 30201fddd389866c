# The allocated reserve took a replica's folder past its budget

**Found by** an independent tester (a model).

**How it showed.** With writes alone, `data/` stayed at 32,964 KiB under a budget of 32,768, after a peak of 34,212.

**Cause.** The reserve was cut to the rest of the budget only every 100 ms, and that rest left out the unused ends of the log's files.

**Fix.** The store counts those ends, and deletes pieces before the log allocates their room.

**Test.** `TestTheReserveGivesWayToTheLogWithinTheBudget` in `internal/replica/store`.

**Cost.** Two pieces stay whatever the budget says, since a remedy needs them. In four runs under the least budget the peaks were 32,648 to 32,780 KiB, so one was still 12 KiB over. Its cause was not traced then.

**Second fix.** While a consumer committed, a folder held 2,250,225 bytes of 2,097,152. `TestAFolderStaysWithinAVerySmallBudgetWhileAConsumerCommits` shows that. It had four causes:

| cause | bytes | fix |
|---|---|---|
| Zeros that were written beyond the size at which a segment is closed | 107,000 | None are written there. The golden folder's test now leaves that padding out of its comparison. |
| A third checkpoint file, since it was smaller than a segment | 60,000 | It goes at 95% of the budget. |
| The commits that pass one segment | 49,000 | None, so the folder still holds 13,375 bytes too many, and the test is expected to fail. [Setting their room aside](../setting-aside-readers-steps.md) was undone. |
| The summary | 2,400 | Spare segments and the reserve make way for it. |
