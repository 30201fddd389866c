# Open: a worker with one holder for two names of a prefix is not fenced

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** An HTTPS worker chose one `holder` for the same share of two names. It was replaced in one, and still got that name's records.
- **Cause:** A read names its share and holder but no position, so a share of any name vouched for it.
- **Fix:** A share now vouches only for reads within its name's prefix. With the same prefix, or a wider one, the two reads are the same request. That needs the name in every read, or a replicated rule that refuses the second open, and neither was built. Commits are fenced in any case.
- **Test:** `TestAShareOfAnotherPrefixDoesNotVouchForAReplacedWorker` in `internal/replica/broker`, and `TestAWorkerWithOneHolderForTwoNamesOfAPrefixIsFenced`, which is expected to fail.
- **Cost:** A read with a holder is fenced if its prefix is wider than its name's.
