# A damaged line of the register stops a salvage

**Found by** an independent tester (a model).

**How it shows.** If a follower's line in `authority/issued.txt` is damaged, `salvage` fails. Its message names the line and the remedy.

**Cause.** `salvage` reads the register to make the holds that the survivor lacks, and stops at the first line that it cannot parse.
Before it made those holds, it went on.

**Still open.** Passing the line in silence could lose that gateway's commands. A fix has to make the other holds and report the line.

**Test.** `TestASalvageGoesOnPastADamagedLineOfTheRegister` in `test`.
