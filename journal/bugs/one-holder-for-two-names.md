# A worker with one holder for two names of a prefix was not fenced

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** An HTTPS worker chose one `holder` for the same share of two names. It was replaced in one, and still got that name's records.
- **Cause:** A read names its share and holder but no position, so a share of any name, and of any credential, vouched for it.
- **Fix:** A share vouches only for its own credential's reads within its name's prefix. With the same prefix, or a wider one, the reads of the two names are the same request, so both must be served or both refused.
  From format 4, a holder that is replaced in one name, or whose name is deleted, therefore loses the other's share too. Refusing the second open would have stopped such workers though nobody had replaced them.
- **Test:** `TestAWorkerWithOneHolderForTwoNamesIsFenced` in `internal/replica/broker`, and `TestAnHTTPSWorkerWithOneHolderForTwoNamesIsFenced` in `test`.
- **Cost:** Such a worker must open its other name again. If it opens that under the same holder, the holder is a reader again, and all its reads of that prefix are served. Its commits to the lost name stay fenced.
  A read with a holder is fenced if its prefix is wider than its name's, or its credential has another name than the opener's.
