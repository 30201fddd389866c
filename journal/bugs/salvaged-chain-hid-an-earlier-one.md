# A salvaged group's new copy hid records of its old one

- **Found by:** an independent test, by a model.
- **How it showed:** `restore --until` a time before a salvage succeeded without records that the backup had copied.
- **Cause:** The newest chain was taken, and that seemed to span the time that the salvage had lost.
- **Fix:** The oldest chain with a time is taken, and no chain offers the time before a seam. A catalog of 0.5.0 does not list seams, so a restore or a replay first reads the entries around its time.
- **Test:** `TestEveryTimeThatIsOfferedCanBeRestoredWhateverTheStoreDoes`, `TestAnOlderCatalogGivesNoTimeThatASalvageLost`.
- **Cost:** A replay from any but a group's first log reads its stretch twice.

With a catalog of 0.5.0, `backup` still printed times that a restore refused. Its writer has no key to an encrypted log, so it cannot read that again.

- **Fix:** Each chain says from when its times are confirmed, and only those are printed. `verify` reads the rest anyway, and leaves the right times in its note for the writer.
- **Rejected:** A new chain at the upgrade, which would copy the whole retained log again.
- **Cost:** A catalog of 0.6.0 does not say who began it, so its earlier times also wait for one `verify`. A restore does not.
- **Test:** `TestABackupWithAnOlderCatalogOffersNoTimeThatASalvageLost`.
