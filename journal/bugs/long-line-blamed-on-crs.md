# `publish` blamed a long first line on CRs that it did not have

- **Found by:** an independent tester (a model).
- **How it showed:** From a pipe, a first line of 1 MB with no CR was refused for "lines that end in CR alone".
- **Cause:** After a record's worth of input without LF, it took CR for the line end without having seen one.
- **Fix:** That now needs a CR. The error says that the line is too long.
- **Test:** `TestALongFirstLineWithoutCRsIsCalledTooLong`.
- **Cost:** None.
