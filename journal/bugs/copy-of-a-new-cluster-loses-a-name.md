# A restore of a copy of a new cluster lost a name

**Found by** stressing a test.

**How it showed.** A cluster was copied just after its first start, before any write. A name was made, and the copy was restored. In 6 runs of 16, `status` did not make the name again, though `names.bin` had it.

**Cause.** `Names.LostBy` takes a name for one of an earlier installation if the log shares no commit number with the name's history. Since `be9f07d7` only numbers that were known to be committed count as shared, and such a copy may have none.

**Fix.** That test goes by all of the copy's numbers.

**Test.** `TestANameOutlastsTheRestoreOfACopyOfANewCluster` in `test`, which failed in some runs only.

**Cost.** None.
