# `consume --name --since --follow` ended after a restore

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** It stopped after a restore or a salvage, where a plain `--name` and the Python consumer go on.
- **Cause:** `--since` gave the consumer an empty cursor, which made the position the program's own.
- **Fix:** `ConsumerConfig.Rewind` says that such a cursor only chooses where to begin, and `consume` sets it.
- **Test:** `TestAFollowerThatBeganAtATimeGoesOnAfterARestore` in `test`.
- **Cost:** One more field in the Go client's configuration.
