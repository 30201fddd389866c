# A late request set a finished backup back

- **Found by:** an independent test, by a model.
- **How it showed:** A backup to a SeaweedFS that had just started exited 0, and seconds later restored nothing.
- **Cause:** A PUT of the catalog was given up and repeated, and the first try ended after newer ones. The spare and the facts could be set back likewise.
- **Fix:** The catalog and its spare are replaced only on a condition, and no number of facts is used twice. See [the decision](../backups.md#a-store-that-answers-late-or-vanishes).
- **Test:** `TestABackupOutlastsALateRequestAndAStoreThatIsDownAtItsStart`, `TestEveryTimeThatIsOfferedCanBeRestoredWhateverTheStoreDoes`.
- **Cost:** S3 servers without conditional writes are refused. New facts take one more save of the catalog.
