# A lost index cost a damaged object's sound blocks

- **Found by:** an independent test, by a model.
- **How it showed:** A volume's head was lost, and three bytes of one of its objects had changed. `archive give-up` gave up 1,060 records, where the damage covered 128.
- **Cause:** Only the index led to single blocks. Without it, an object was read whole or not at all.
- **Fix:** The last supply for a new index is each damaged object, read block by block. Each entry's own checksums vouch for it.
- **What remains:** A change in a block's length loses the later blocks of that object too, and one in the object's header loses all of them.
- **Test:** `TestOnlyTheBlockWithAChangedByteIsGivenUpThoughItsIndexIsLost`.
