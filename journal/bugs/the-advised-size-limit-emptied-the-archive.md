# The size limit that the manual advised emptied the archive

**Found by** an independent test, by a model.

**How it showed.** With 121 MiB of unread readings in the archive and a disk budget of 64 MiB, `retention --max-size 48MiB` succeeded, and two thirds of the readings were gone. Set before the archive was turned on, the same limit lost as many, with no warning.

**Cause.** One limit bounds the disks and the archive together, and drops the oldest records first. The manual advised three quarters of the disk budget, and the command's output spoke only of the disks.

**Fix.** `retention` refuses a tighter limit that would drop archived records at once, with their size and an upper bound of their number. It also refuses to have an archive beside a limit that is within the disk budget. `--discard` accepts either. A cluster that has both gets a warning in `status`, and the alert `HarrowgateArchiveHasNoRoom`. The manual is corrected.
The bound comes from the volumes' commit numbers. An exact count would have to read the archive, which may be large, or down. The check is in the command, so it also guards replicas of 0.7.0 during an upgrade.
A second limit, for the disks alone, was considered. The oldest records on a disk whose archive has stalled lie in the middle of the log, and a release never leaves a hole.

**Tests.** `TestASizeLimitThatWouldDropArchivedRecordsIsRefusedWithTheirCount`, `TestAnArchiveThatTheSizeLimitLeavesNoRoomIsRefusedOrWarnedOf`.

**Cost.** A script that sets such a limit now needs `--discard`.
