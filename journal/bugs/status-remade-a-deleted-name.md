# `status` made a name again that had been deleted after a restore

**Found by** an independent tester (a model).

**How it showed.** A name was newer than the copy. After the restore it was deleted with `consume --delete`. `status` then made it again at the oldest record, where it held the log.

**Cause.** A replica offered every name of `names.bin` that the log had lost and did not have now. A deletion left no trace that it looked at.

**Fix.** While the log is unsure of its holds, each replica notes the names that their owners delete, and those that an operator deletes after they were made again. It does not offer those.
The log's own table of deletions would not do: names share its elements, so another name's deletion could cost a consumer its records.

**Test.** `TestALostNameThatIsDeletedAfterTheRestoreStaysDeleted`.

**Cost.** The note is in memory only. A replica that starts from a later checkpoint before `status` runs lacks it, and may offer the name. That loses nothing, and the name can be deleted again.
