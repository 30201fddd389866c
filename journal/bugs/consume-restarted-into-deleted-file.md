# A restarted `consume --name` moved its position into a deleted file

- **Found by:** an independent tester (a model).
- **How it showed:** In a loop whose output was redirected once, the file was deleted. One run failed, and the next inherited the descriptor and passed 40 records that were nowhere.
- **Cause:** A file with no link at the start was taken for a temporary one. A descriptor does not tell the two apart.
- **Fix:** `consume --name` refuses both, unless `--discard`.
- **Test:** `TestAFileWithoutANameMovesThePositionOnlyWithDiscard`, which replaces a test that an unnamed file is accepted.
- **Cost:** A program that collects the output in an unnamed temporary file must give `--discard`.
