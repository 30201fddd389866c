# A Kafka client behind a running group was not told of a loss

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** kcat read from its own offset with `auto.offset.reset=error`, behind a group of its credential. It got 50 of 55 records and no error. The group, which had missed nothing, was shown as `truncated`.
- **Cause:** so that a group could [seek back over a loss](kafka-seek-back-skipped-unread-records.md), any offset behind the group was taken for its reader's. A fetch names no group, and stock clients share a default id.
- **Fix:** only an offset at which the group can stand is taken for its reader's.
- **Cost:** the seek is an open bug again. That is the lesser harm: its client gets the error, and a setting makes it read all that remains.
- **Test:** `TestAKafkaClientBehindARunningGroupOfItsCredentialAndIDIsToldOfALoss`.
