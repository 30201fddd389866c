# A long first line with CRs made `publish` join later lines

- **Found by:** an independent tester (a model).
- **How it showed:** From a pipe it stored `\none\ntwo\nthree` as one record, and exited 0.
- **Cause:** After 256 KiB without LF it took CR for the line end, and then passed over every LF.
- **Fix:** An LF in such an input ends the command with an error.
- **Test:** `TestALongFirstLineWithCRsDoesNotJoinLaterLines`.
- **Cost:** The parts before that LF have already been published, since a pipe does not show what is to come.
