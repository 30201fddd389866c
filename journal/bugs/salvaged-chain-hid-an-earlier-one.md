# A salvaged group's new copy hid records of its old one

- **Found by:** an independent test, by a model.
- **How it showed:** `restore --until` a time before a salvage succeeded without records that the backup had copied.
- **Cause:** The newest chain was taken, and that seemed to span the time that the salvage had lost.
- **Fix:** The oldest chain with a time is taken, and no chain offers the time before a seam. A catalog of 0.5.0 does not list seams, so a restore or a replay first reads the entries around its time.
- **Test:** `TestEveryTimeThatIsOfferedCanBeRestoredWhateverTheStoreDoes`, `TestAnOlderCatalogGivesNoTimeThatASalvageLost`.
- **Cost:** A replay from any but a group's first log reads its stretch twice.
- **Still open:** With a catalog of 0.5.0, `backup` prints times that a restore refuses. Its writer would have to read the whole log again, and has no key to an encrypted one. `TestABackupWithAnOlderCatalogOffersNoTimeThatASalvageLost` is expected to fail. Left to try: have `verify` leave the seams in its report.
