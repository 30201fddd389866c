# After a restore, `consume --since --discard --follow` printed older records

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A follower whose name was newer than the copy printed the records that `--since` and `--discard` had given up. So did the Python consumer with `skip_unread`.
- **Cause:** A reader stops asking by time once it has a record. After the restore it went back to its name, which began at the oldest record.
- **Fix:** It asks by time again when it goes back. Without `--discard` it does not, since its position must then pass no record that it has not printed.
- **Test:** `TestARestoreGivesAFollowerNoRecordsThatItsSinceHadDiscarded` in `test`, and Python's `test_a_reader_is_given_no_records_that_its_since_had_skipped`.
- **Cost:** None.
