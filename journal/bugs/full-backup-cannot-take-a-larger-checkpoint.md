# A backup on a full file system cannot take a larger checkpoint (open)

**Found by** reading the code, by a model.

**How it shows.** A backup has stopped for lack of space, and the state then grows by more than its reserve. It stays behind, even once its whole log has been released. Its own log says that it waits for space. No record is lost.

**Cause.** Only a replica's own stored state may release its log, and the state that would is the one that does not fit.

**Why it is open.** Trimming by a peer's word can delete records that only another history has released. The backup could instead receive the checkpoint into memory, check its history, trim by its floor, and only then store it.
That deletes entries which the state on disk still needs, so it belongs in the model check first. It was not built.

**Test.** `TestABackupOnAFullFileSystemTakesALargerCheckpointInPlaceOfReleasedLog` in `internal/replica`, which is expected to fail.
