# kafka-python 2.0 dropped records beside the error at a loss

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** a member sought to its saved offsets in 8 partitions, over one discarded record. It never saw 60 of 120 records, and committed past them.
- **Cause:** its `poll` advances each partition as it gathers records, and drops them all if a later partition raises an error. Only version 2.3, which puts the error off, had been read and run.
- **Fix:** version 4 of Fetch, which that client uses, gets an empty answer in place of `CORRUPT_MESSAGE`. So does the default id of 2.1: by that project's changelog, 2.2.0 was the first to put the error off. With another id, 2.1 sends the same Fetch as later versions, so version 10 gets the error at a loss in a response without records.
- **What failed:** such a response as the one rule for all versions. One `poll` also gathers what is left of earlier responses, and other edges'. With a backlog of 1,860 records, 2.0.2 dropped 360 in one of 11 runs.
- **Not run:** 2.1, 2.2 and aiokafka. By the source of one of its earlier versions, aiokafka only logs the error and asks again.
- **Still open:** that program is not told, even with `auto.offset.reset=none`, as it was by 0.5.0. Every error that it raises can drop records, and `OFFSET_OUT_OF_RANGE` sends it to the end by default. The edge logs and counts the loss. Version 2.1 with its own id must be expected to drop records at times.
- **Test:** `TestAnOldKafkaPythonGetsNoErrorAtWhichItDropsRecords`, with the project's own peer. `TestAKafkaPythonWithItsOwnIDGetsNoRecordsBesideTheErrorAtALoss` covers version 10. `TestAnOldKafkaPythonThatSeeksOverALossIsTold` and `TestAnOldKafkaPythonWithItsOwnIDGetsNoErrorAtWhichItDropsRecords` show what is open.

**Checked independently, by a model:** By reading only. It holds for a fetch from several partitions: no request shows the reset policy, or what a `poll` has gathered. It is not shown for a topic with one partition, where the error has no other partition's records to drop. Left to try: send the error there. The rule also goes by the version of Fetch, so any other client that uses version 4 is left untold too.
