# A second backup took a salvaged parent's entries for its child's

- **Found by:** an independent test, by a model.
- **How it showed:** A split's parent was salvaged from a disk that was older than the split, and archived again. A second backup that began then passed `verify`. Restored without the archive's store, it lacked 18.6 MiB of the child's unread records.
- **Cause:** A claim names a group and ops. The child's inherited volumes and the parent's new ones had the same, and the catalog kept one set of those that the store had been given. So whichever group copied first met both claims. `verify` went by the names too.
- **Fix:** Each group has its own set, which its salvage empties. A child uses an ancestor's only while both have one history, and remembers what it has used. `verify` lists a time only if that group's set has its archived entries. So it also no longer passes early after any group's salvage.
- **Rejected:** A history in each claim and name, which changes the replicated list and every object's name. Following the hash chain in the backup process, which has no key to an encrypted backup.
- **Cost:** A backup that begins after either side's salvage stores the inherited entries twice. The names still do not tell the two apart: see [what remains](../archive.md#what-remains).
- **Test:** `TestAVolumeOfASalvagedParentDoesNotStandForItsChildsEntries`. The test's own script, on real processes, now restores every record.
