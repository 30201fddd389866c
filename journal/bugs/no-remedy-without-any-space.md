# Open: no remedy commits if another program takes all the space

- **Found by:** an independent tester (a model), on real processes. 0.3.0 has it too.
- **How it showed:** Another program filled the backups' file systems during writes. `retention --max-size` then did not commit, in 10 of 12 runs, until space was freed. Nothing was lost.
- **Cause:** A replica's reserve is space that it leaves free, so another program can take it. A remedy is an entry, and then has no file to go in.
- **Fix:** None was built. A replica would have to hold its reserve as files, and give them up for remedies only.
- **Test:** `TestARemedyCommitsThoughAnotherProgramHasTakenAllTheSpace` in `internal/replica`, which is expected to fail.
- **Cost:** None.
