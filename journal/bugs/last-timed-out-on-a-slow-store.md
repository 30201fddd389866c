# `consume --last` timed out on a store with ordinary latency

- **Found by:** an independent test, by a model.
- **How it showed:** With 400 newest records scattered over the archive, and 60 ms for each request to the store, it printed nothing and failed.
- **Cause:** The edge fetched one record after another, and sent nothing until it had 64 KiB of lines.
- **Fix:** After a fetch that took 20 ms, a call keeps eight under way. Lines are flushed every two seconds. A gateway's call still fetches one at a time, since a command that it reads counts as handed over.
- **Test:** `TestScatteredNewestRecordsAreFetchedFromASlowStoreTogether`.
- **Cost:** A call may hold seven more answers, each cut off after 32 KiB. A record that the store does not give in three tries, of two seconds each, still fails the call.
