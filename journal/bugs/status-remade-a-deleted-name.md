# `status` makes a name again that was deleted after a restore

**Found by** an independent tester (a model).

**How it showed.** A name was newer than the copy. After the restore it was deleted with `consume --delete`. `status` then made it again at the oldest record, where it held the log. No record is lost, and the name can be deleted again.

**Cause.** A replica offers every name of `names.bin` that the log has lost and does not have now. A deletion leaves no trace that it looks at.

**Fix.** None: this is open. One attempt was undone. While the log was unsure of its holds, each replica noted in memory the names that were deleted, with a commit number that the deletion knew of, and did not offer those. A tester found two faults in that:

- It could lose a wanted name, and so the records that it would hold. Restore, delete a lost name, back up, make the name again, and restore that backup, all before `status` runs. The replayed deletion hid the name, though `names.bin` had it.
- It missed a name that the copy had, and that was deleted and made anew before the restore. The later deletion names the copy's position, so its number was too low.

A fix must know whether the deletion came after the last making of the name, across histories, and those numbers do not say.
The log's own table of deletions would not do either: names share its elements, so another name's deletion could cost a consumer its records.

**Test.** `TestALostNameThatIsDeletedAfterTheRestoreStaysDeleted` is expected to fail.

**Cost.** A name that comes back holds the log until it is deleted again.
