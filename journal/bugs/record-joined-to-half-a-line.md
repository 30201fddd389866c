# `consume` joined a record to half a line

- **Found by:** an independent tester (a model).
- **How it showed:** The output's disk filled within a record. The next run appended the whole record to the piece, and committed it.
- **Cause:** A short write stayed in the file, and writes could end within a line.
- **Fix:** Each write ends with a record, and one that is cut short is taken back. If a file still ends within a line, as after a power cut, `consume` says so and begins a new one. It does not cut that line, which may be somebody else's.
- **Test:** `TestNoRecordIsJoinedToHalfALine` in `test`.
- **Cost:** None.
