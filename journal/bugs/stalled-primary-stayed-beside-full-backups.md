# A stalled primary stayed beside full backups

**Found by** an independent tester (a model), who saw it once. The simulator shows it every time.

**How it showed.** The primary's disk had stalled and every backup's was full. It was not replaced, and the log stayed full.

**Cause.** A primary with room took no full backup for its heir, whatever its own trouble.

**Fix.** One whose disk has stalled takes any backup that is in step and able to lead.

**Test.** `TestPrimaryWithAStalledDiskGivesWayToAFullBackup`.

**Cost.** None found.
