# kafka-python 2.0 dropped records beside the error at a loss

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** a member sought to its saved offsets in 8 partitions, over one discarded record. It never saw 60 of 120 records, and committed past them.
- **Cause:** its `poll` advances each partition as it gathers records, and drops them all if a later partition raises an error. Only version 2.3, which puts the error off, had been read and run.
- **Fix:** version 4 of Fetch, which that client uses, gets an empty answer in place of `CORRUPT_MESSAGE`. Sending the error in a response of its own would not do, since one `poll` also gathers other edges' responses.
- **Still open:** that program is not told, even with `auto.offset.reset=none`, as it was by 0.5.0. Every error that it raises can drop records, and `OFFSET_OUT_OF_RANGE` sends it to the end by default. The edge logs and counts the loss.
- **Test:** `TestAnOldKafkaPythonGetsNoErrorAtWhichItDropsRecords`, with the project's own peer. `TestAnOldKafkaPythonThatSeeksOverALossIsTold` shows what is open.
