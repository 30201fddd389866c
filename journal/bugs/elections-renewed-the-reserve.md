# Each new primary began its full backups' reserve afresh

**Found by** reading the code.

**How it showed.** A primary that has room, with backups that are full, took priority writes again after each election, until the backups had no space left for a remedy.

**Cause.** It counted their reserve from the start of its own term.

**Fix.** Every replica counts from when the cluster became full. A restart still loses that count, so the primary also [goes by what its backups say](small-commits-fill-backups.md).

**Test.** `TestANewPrimaryDoesNotRenewItsBackupsReserve`, `TestCommandsStopWhenTheBackupsThatCommitThemHaveNoRoom` (`internal/replica`).

**Cost.** None.
