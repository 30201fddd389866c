# A restore of a copy of a new cluster can lose a name

**Found by** stressing a test.

**How it showed.** A cluster was copied just after its first start, before any write. A name was made, and the copy was restored. In about 3 runs of 8, `status` did not make the name again, though `names.bin` had it.

**Cause.** Not proved. `Names.LostBy` takes a name for one of an earlier installation if the log shares no commit number with the name's history, which may be so for such a copy.

**Fix.** None: this is open, and none was tried, for lack of time.

**Test.** `TestANameOutlastsTheRestoreOfACopyOfANewCluster` is expected to fail, in some runs.

**Cost.** The name holds no records until its consumer runs again.
