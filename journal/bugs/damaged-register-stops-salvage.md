# A damaged line of the register stopped a salvage

**Found by** an independent tester (a model).

**How it showed.** If a follower's line in `authority/issued.txt` was damaged, `salvage` failed.

**Cause.** `salvage` reads the register to make the holds that the survivor lacks, and stopped at the first line that it could not parse.

**Fix.** The other holds are made, by every command, and `salvage` names the gateways whose lines are damaged. The cluster's mark does not pass such a line, so later commands warn until it is mended.

**Test.** `TestASalvageGoesOnPastADamagedLineOfTheRegister` in `test`.

**Cost.** Until then, each command tells the cluster of the later followers again.
