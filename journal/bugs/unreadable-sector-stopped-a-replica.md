# One unreadable sector stopped a replica at every start

**Found by** an independent test, by a model.

**How it showed.** After a power cut, one replica could not read a sector of `summary`. It exited at each start, and a cold start needs all five.

**Cause.** The store survived wrong bytes, but returned `EIO` as fatal. So did `revoked.bin` and the record of moves.

**Fix.** `readAt` gives zeros for such a block, and checksums do the rest. One after the head of the newest segment marks the disk as damaged, since it may hide synced entries. The two small files count as missing, and peers supply what they held.

**Limit.** A folder in which nothing at all can be read is a dead disk, and stops its replica.

**What failed.** At first any segment with an unreadable end marked the disk as damaged. The simulator showed that a released segment then made a whole disk count as damaged.
The first rule for a failed device was 16 bad blocks in one read. An independent test kept a cluster down with a bad stretch of 68 KiB.
The second rule was a file of 64 KiB with no readable block. One such file still kept a cluster down, and a device that was away lost its smaller checkpoints.
The third rule went on without any file, provided that another could be read. It [destroyed sound logs](passing-read-errors-cost-sound-files.md). It is safe now that the store keeps what it cannot read.

**Tests.** `unreadable_test.go` in `internal/replica/store`, and `TestAnUnreadableFileCountsAsDamaged`, which replaces a test that required the stop. The simulator's disks now lose sectors. It forgets one whose file is recycled, since that would be a new fault when the log reached it.
