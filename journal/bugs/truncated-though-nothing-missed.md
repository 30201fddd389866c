# A reader that missed nothing was told that it had

- **Found by:** a review of the journal (a model), and then scripts on real processes.
- **How it showed:** A reader with a number of its own was stopped after a wider prefix was deleted, after an age limit on a busy cluster, and in a new position of a credential that had deleted another.
- **Cause:** In the first two the cluster no longer has the number of the last released record, and errs towards an error. In the third, the reader sends what a reader of the deleted position would.
- **Fix:** The third case went with [the cursor](../one-cursor.md). The first two cannot be exact: the cluster would keep a number for every topic that was ever deleted and for every gap within a topic, without bound, and to err the other way would skip records. So each number in the ledger now says whether it is a real record's, and a reader is told "may have missed" unless one that is real proves its loss.
- **Test:** `TestAReaderOfADeletedTopicIsToldThatItMayHaveMissedRecords` and `TestAReaderPassesJustTheLossesThatItHasAccepted` in `internal/replica/broker`.
- **Fix for deletions:** From format 6 on, a deletion of up to 128 topics keeps each one's name and last number, for as long as it is among the last 64 deletions. `TestAReaderThatMissedNothingGoesOnAfterADeletion` shows that.
- **Cost:** At most about 2 MiB in memory and in each checkpoint.

## Still open

Both errors stop a reader, and neither skips a record.

- **Larger deletions.** Deleting topics is how an operator gets their memory back, so a cluster that has deleted enough must have the same state after two different pasts. In one, the deleted topic `m/a` had a record after the reader's number. In the other, that record was of `m/b`. The reader sends the same number in both, and must be refused in the first. `TestAReaderThatMissedNothingOnlyMayHaveAfterALargeDeletion` shows that the answer is only "may have missed".
- **An age limit on a busy cluster.** One number for each topic would do, but only the log has it: that of the last record before the cut. A fix is possible, and has not been built. The primary would have to read the log that a limit releases, and commit those numbers before the log goes. The doubt is needless but true, so it is a condition of the guarantees: `TestAReaderThatMissedNothingOnlyMayHaveAfterAnAgeLimit`.

### What was tried for the age limit

A limit cuts only at one of the log's marks, so a trial kept every gap between a topic's records that spans a mark, however short. Each topic got one record a second for 150 s, the limit cut in the middle, and each reader had its topic's last released record.

| topics | readers refused without the trial | with it |
|---|---|---|
| 20 | 0 | 0 |
| 200 | 199 | 199 |
| 1,000 | 999 | 999 |

The script on real processes failed too, and the trial was undone. Nearly every topic has a gap across each mark, and the table holds 16,384.

Another design has not been tried. Each record's verdict could name its topic's previous record. A read that may have missed something would then look up each doubtful topic's first retained record. That changes the log's index and the backups, and would not help a named position, which is judged without reading the log.
