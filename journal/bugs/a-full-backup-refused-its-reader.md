# A backup with a full file system refused the reader that could free it

- **Found by:** a model, in a unit test.
- **How it showed:** A reader that named such a backup was answered `retry_later` for good, so it could not free a full log.
- **Cause:** A read needs a state that knows of the reader's position, and of the last discard. The backup took no entries, and fetched a checkpoint only when the floor rose, which waited for that reader.
- **Fix:** It also fetches one when a read waits for a later state. A checkpoint takes the place of the older one, so it needs no more room. A peer whose own checkpoint would not help writes a new one.
- **Not chosen:** Serving the read from another replica, since an audit names a replica to learn what that one has.
- **Test:** `TestABackupWithAFullFileSystemServesAReaderOfAFullDisk`.
- **Cost:** Such a reader waits for a checkpoint's transfer, each time that it opens its position again.
