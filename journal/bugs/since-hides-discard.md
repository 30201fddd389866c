# A read from a time passed over discarded records in silence

- **Found by:** an independent tester (a model).
- **How it showed:** `consume --since` printed 10 of the 15 records since that time, exited 0 and said nothing.
- **Cause:** Seeking cleared *released* as soon as one entry was older than the time. That is right only for records below the floor.
- **Fix:** A read says *released* whenever it passes over a record that it would have taken.
- **Test:** `TestAReadFromATimeIsToldOfNewerDiscardedRecordsOnly` in `internal/replica/broker`.
- **Cost:** None.
