# One bad sector in the survivor, and a salvage rescued nothing

- **Found by:** an independent tester (a model).
- **How it showed:** With 4 KiB of zeros among records that had all been read, `salvage` said "its retained log is damaged or incomplete", and 1,000 intact unread records were out of reach. It also failed on a sector that gave EIO, even in a spare segment or in `revoked.bin`.
- **Cause:** It copied the folder with a function that stops at any error, and could only copy a log that had no hole above the floor.
- **Fix:** Sectors that cannot be read are taken for zeros. The floor is taken past a hole before the checkpoint: read records below it are released, and unread ones are kept. Missing offsets show which unread records are lost. `salvage` lists them, and the ledger tells their readers `truncated`. The primary no longer copies kept records over and over when they fill half the budget.
- **Not done:** Empty entries in place of the lost ones would need no copying. But a replica that replayed them would reach another state, and readers above the floor would need a new replicated rule. Entries after a hole that follows the checkpoint cannot be applied, so the successor ends there, as before.
- **Test:** `TestSalvageGetsPastBadSectorsAndTellsTheReadersOfWhatIsLost` in `test`, those of `internal/ops/salvage`, and `TestKeptRecordsThatFillHalfTheBudgetAreNotCopiedForEver` in `internal/replica`. The simulator spoils each survivor that it salvages, and checks every record.
- **Cost:** Records before the hole that had been read cannot be read again. Kept copies are larger than the writes: a log of 37 MiB of 27-byte records grew to 52 MiB. No format changes.
