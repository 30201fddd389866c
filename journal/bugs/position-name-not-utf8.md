# `consumers delete` left a position, or deleted another, and reported success

- **Found by:** an independent tester (a model).
- **How it showed:** A position named in Latin-1 stayed and kept the disk full. If another had U+FFFD in that place, that one went.
- **Cause:** The operator's interface carried names as JSON strings, which replace such bytes. The command left out a consumer's owner, and took "not found" for success.
- **Fix:** Such a name also travels as bytes, in lists, their paging and deletions. The owner is always named, and after "not found" the command looks whether the position has gone. Names stay free, so programs that use such a name keep working.
- **Test:** `TestAnOperatorDeletesThePositionMeantWhateverBytesItsNameHas` in `test`.
- **Cost:** None.
