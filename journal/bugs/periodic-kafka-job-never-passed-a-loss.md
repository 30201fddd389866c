# A periodic Kafka job never got past a loss

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** kcat read from a saved offset before a discarded record, and ended at `CORRUPT_MESSAGE`. Its next run, 910 s later, did the same.
- **Cause:** the edge forgot after 15 minutes that it had told the client.
- **Fix:** a notice no longer lapses. The table was already bounded, and a later loss still brings a new error.
- **Test:** that job, by hand, and `TestANoticeOfALossDoesNotLapse`, which runs on a fake clock.
- **Cost:** another program with the same credential and id is not told of that loss, however much later it comes.
