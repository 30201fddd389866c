# A copy passed verify, and restored unreadable records

- **Found by:** an independent test, by a model.
- **How it showed:** A second backup began as `cp -r` of a running archive. `verify` and `restore` exited 0, and the new cluster's consumer stopped after 2,096 of 38,776 records.
- **Cause:** The copy had volumes without their pieces, and its own process stored the same entries under other tags. The listing counted any piece of the chain, and the restore took a volume of the same name unread.
- **Fix:** [One function](../what-a-store-has.md) says what a store lacks. It follows each volume's table to its objects.
- **Cost:** Each check reads the tables, about a 3,000th of the archive.
- **Test:** `TestACopyThatWasMadeDuringWritesIsReadThroughItsOwnVolumes`, `TestWhateverObjectIsLostNoTimeIsOfferedAndNoStateIsCalledWholeThatCannotBeRead`.
