# A backup on a full file system cannot take a larger checkpoint

**Found by** reading the code, by a model.

**How it shows.** A backup has stopped for lack of space, and the state then grows by more than its reserve. It stays behind, even once its whole log has been released. Its own log says that it waits for space. No record is lost.

**Cause.** Only a replica's own stored state may release its log, and the state that would is the one that does not fit.

**Fix.** A checkpoint that fits only in place of log is received into memory. Once it has passed the usual check of its history, the backup trims what that same run of the source has released, and stores it. If it still does not fit, the backup drops it and asks again later.
The Spin model already counts no copies of released entries, so it is unchanged.

**Cost.** Memory for the checkpoint's file, in that case only.

**Test.** `TestABackupOnAFullFileSystemTakesALargerCheckpointInPlaceOfReleasedLog` in `internal/replica`. Real replicas, one of them on a full tmpfs, showed the bug and the fix with a checkpoint of 7 MB.
