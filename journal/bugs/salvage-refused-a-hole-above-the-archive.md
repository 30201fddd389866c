# `salvage` refused a holed disk beside an archive

- **Found by:** reading the code, by a model.
- **How it showed:** With older records in the archive, one bad sector before the survivor's checkpoint made `salvage` refuse. If that was the last disk, the writes since the backup were lost.
- **Cause:** A salvage got past a hole by copying all older unread records to the end of the log, and an archive may have terabytes.
- **Fix:** It keeps the archive and the floor. It fills the hole from the archive's volumes where they have the entries, and with empty entries elsewhere, and gives the later entries new checksums. The lost records become a hole, as after `archive give-up`.
- **A flaw in the first fix:** The simulator showed that a reader of a topic that was new in the lost span passed it untold. The ledger lists topics only as far as the local floor, so only there is it asked whether a prefix had a record in a hole.
- **A second flaw,** found by an independent test, by a model: A replay of the successor's backup passed the span without a word, since its entries exist, though empty. A replay now goes by those entries, which outlast the state's memory of the hole. So one of a prefix reads every entry if it begins before a restore or salvage.
- **A third,** from the same test: The salvage gave up records before a hole although their verdicts were intact after it. It now looks there too.
- **Not chosen:** Storing the entries below the hole as a volume needs a store that takes writes, in the middle of a disaster. Raising the local floor past the hole would lose those entries.
- **Cost:** A successor that has lost records begins in format 8. Its readers are told of the span, and not of their own topics' losses. Damage among the disk's oldest entries needs the store, since other backups find archived entries by their checksums.
- **Test:** `TestAHoledDiskIsSalvagedThoughOlderRecordsAreInTheArchive`, and `checkSpans` in the simulator.
