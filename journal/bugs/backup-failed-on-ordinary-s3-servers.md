# A backup failed on S3 servers that 0.5.0 had worked on

- **Found by:** an independent test, by a model.
- **How it showed:** A backup to Ceph stored no record. Nor did one of several groups, to a store that takes one write a second for each name. A bucket with versions got 80,000 catalogs a day under one name.
- **Cause:** The catalog was one object, replaced on a condition in each round. The probe tried only conditions that should fail. A refusal counted as an unknown outcome, which dropped all unsaved work.
- **Fix:** From format 7 [each catalog has a new name](../backups.md#numbered-catalogs). Before that, the probe finds the form of ETag that the server matches. A refusal is waited out.
- **Tests:** `TestTwoBackupsTakeTurnsInAStrictStoreWithoutConditions`, `TestABackupInAStrictStoreGoesOnThroughTheSwitch`, `TestFromFormat7NoNameIsWrittenTwiceOrOnACondition`, `TestARefusalCostsNoWork`, `TestAWriterThatIsPausedAtAnyCallHarmsNoOther`.
