# Checkpoints outgrew the size limit, and the budget

**Found by** an independent test, by a model.

**How it showed.** With two million gateways, 4 GiB and `--max-size 3GiB`, the disks were full at 2.8 GiB of log. The limit was never reached, and writes stayed stopped. When millions of new gateways came online as a disk filled, it reached 4,372 MiB of 4,096.

**Cause.** The limit was compared with the log alone. The store counted checkpoints at the size of the last, kept a third file on a full disk, and took space that was allocated for the next checkpoint as already counted.

**Fix.** The next two checkpoints count by a forecast. `retention` refuses a limit that does not fit beside them, and the primary lowers one that they outgrow.

**Rejected.** Lowering any limit that does not fit: one of 300 GiB on a disk of 4, or a mistyped `disk_budget`, would then drop records that no operator had given up. Lowering it for a file system that another program fills, for the same reason.

**Tests.** `TestASizeLimitOfThreeQuartersFreesADiskThatCheckpointsHelpToFill`, `TestAFullDiskHasAllowedForTheCheckpointsOfNewGateways` and `TestASizeLimitThatTheDiskHasNoRoomForIsRefusedWithOneThatFits`.

**Cost.** A command in format 8. While a fleet grows, a disk is full a little sooner. `init` advises up to 7% more disk.
