# Open: a reader that missed nothing can be told `truncated`

- **Found by:** a review of the journal (a model), and then scripts on real processes.
- **How it showed:** A reader with a number of its own was stopped after a wider prefix was deleted, after an age limit on a busy cluster, and in a new position of a credential that had deleted another.
- **Cause:** In the first two the cluster no longer has the number of the last released record, and errs towards an error. In the third, the reader sends what a reader of the deleted position would.
- **Fix:** None was built. To be exact, the cluster would keep a number for every topic that was ever deleted and for every gap within a topic, without bound. To err the other way would skip records. The reader loses nothing by skipping once.
- **Test:** `TestAReaderThatHadEveryRecordOfADeletedTopicIsNotTruncated` in `internal/replica/broker`, which is expected to fail.
- **Cost:** None.
