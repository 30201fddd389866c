# A `spread` that was run again left out the folders of the first run

**Found by** an independent tester (a model).

**How it showed.** `spread` was killed before it printed its list. The next run listed only the folders that it made itself, so the others were never installed.

**Cause.** A replica whose host in `cluster.toml` was already right counted as not moving.

**Fix.** One that has yet to move is listed. Its folder is not made anew, since it may be copying.

**Test.** `TestASpreadThatIsRunAgainListsTheFoldersThatItMadeBefore`. **Cost.** None.
