# `status` made a name again that was deleted after a restore

**Found by** an independent tester (a model).

**How it showed.** A name was newer than the copy. After the restore it was deleted with `consume --delete`. `status` then made it again at the oldest record, where it held the log. No record is lost, and the name can be deleted again.

**Cause.** A replica offers every name of `names.bin` that the log has lost and does not have now. A deletion leaves no trace that it looks at.

**Fix.** While a restore is unfinished, the log's state lists the names that are deleted, and `restore finish` leaves those alone. Each new history begins with an empty list.

**What was tried before.** One attempt was undone. While the log was unsure of its holds, each replica noted in memory the names that were deleted, with a commit number that the deletion knew of, and did not offer those. A tester found two faults in that:

- It could lose a wanted name, and so the records that it would hold. Restore, delete a lost name, back up, make the name again, and restore that backup, all before `status` runs. The replayed deletion hid the name, though `names.bin` had it.
- It missed a name that the copy had, and that was deleted and made anew before the restore. The later deletion names the copy's position, so its number was too low.

The log's own table of deletions would not do either: names share its elements, so another name's deletion could cost a consumer its records.

**Test.** `TestALostNameThatIsDeletedAfterTheRestoreStaysDeleted`.

**Cost.** The list has up to 16,384 names. A further one can come back, and holds the log until it is deleted again.
