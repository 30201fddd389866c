# `export` printed records that the new cluster has too

- **Found by:** an independent test, by a model.
- **How it showed:** After a salvage under load, `export` printed the survivor's last records. After the salvage of one side of a split, it printed records that the other side serves. An operator who followed the manual gave them to programs a second time.
- **Cause:** It compared with the last number that was known to be committed, though a salvage keeps the later entries too. It also asked the group that wrote a record, and not the one that serves it, and took a group that had never gone back to lack everything.
- **Fix:** A replica's status names the views of those last entries, so `export` can tell a kept record from another with its number. It asks the group that has the record's gateway now.
- **Test:** `TestExportLeavesOutTheLastRecordsThatASalvageKept` and `TestExportLeavesOutWhatTheOtherSideOfASplitServes`.
