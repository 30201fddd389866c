# A disk without its newest log file, or fresh from `init`, counted as whole

**Found by** two independent testers (models).

**How it showed.** With two replicas away, a third came back without its newest segment, or was installed again from the folder that `init` had made. `start --without` counted it as a good disk, and acknowledged writes were lost.

**Cause.** The meta record said how far the log reached only as of the last open or orderly stop. And a formatted folder was whole for ever.

**Fix.** The meta record is brought up to date after the first append to each segment, after a checkpoint is installed, and whenever it is saved anyway.
A folder that has never entered a view stops being whole when it hears of a view that opened without it. A salvage marks its empty folders with the view of its log, so that they still start that cluster.

**Tests.** `TestAMissingNewestFileIsDamage` in `internal/replica/store`, and `TestAFirstFolderIsNotWholeOnceTheClusterHasRun` in `internal/lab/sim`, whose "wiped disk" now has both faults.
Two store tests changed. The golden folder is as it was, and is compared without the meta record's count of saves. A flipped bit in a segment's first append is now damage, where it passed for a torn write.

**Cost.** Two more syncs for each segment, on the write path. A folder that 0.3.0 salvaged and never started must be salvaged again.
