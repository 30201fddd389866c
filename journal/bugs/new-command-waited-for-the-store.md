# A new command waited for the archive's store

- **Found by:** an independent test, by a model.
- **How it showed:** With `--keep-at-least` and the store down, a returning gateway that had confirmed all its old commands did not get a new one.
- **Cause:** The ledger knew only a prefix's oldest and newest record. With one on each side of the archive, the read looked in every volume between.
- **Fix:** Readers also get the gaps between a topic's records, which the sweep keeps anyway. Those that end in the archive are the first to give way. There are at most 16,384, so after a command to each of more gateways than that, some must ask the store again.
- **Rejected:** A gap in each node of the ledger, which would add 320 MB at ten million topics.
- **Test:** `TestAnArchiveThatHangsHoldsUpOnlyTheReadersOfItsRecords`.
