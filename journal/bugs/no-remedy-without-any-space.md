# No remedy committed if another program took all the space

- **Found by:** an independent tester (a model), on real processes. 0.3.0 has it too.
- **How it showed:** Another program filled the backups' file systems during writes. `retention --max-size` then did not commit, in 10 of 12 runs, until space was freed. Nothing was lost.
- **Cause:** A replica's reserve is space that it leaves free, so another program can take it. A remedy is an entry, and then has no file to go in.
- **Fix:** The store holds the reserve as allocated files: see [owning the reserve](../owning-the-reserve.md).
- **Test:** `TestARemedyCommitsThoughAnotherProgramHasTakenAllTheSpace` in `internal/replica`, and `TestWritesGoOnAfterARemedyThoughAnotherProgramKeepsAllTheSpace` in the simulator.
- **Cost:** Up to 256 MiB of each file system shows as used.
