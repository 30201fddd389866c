# One fast clock on the operator's machine expired every waiting command

- **Found by:** an independent test, by a model.
- **How it showed:** `restore`, `salvage` or `promote` ran on a machine that was an hour fast. A command that was valid for 30 minutes was then dropped as expired. The new cluster's backup could restore and replay no time for that hour, and `status` blamed the replicas' clocks.
- **Cause:** The seam had that machine's time. The expiry clock never falls, and the catalog marked every date up to the seam's as lost.
- **Fix:** The seam has its survivor's date. Its last entry begins a jump of the clock, which moves neither the date nor the expiry clock, so the first primary takes both from the replicas. The catalog's lost time runs to that primary's first entry. See [the decision](../backup-dates.md).
- **Test:** `TestTheOperatorsClockMovesNeitherTheDateNorTheExpiryClock`, `TestTheClockOfASalvagesMachineEndsNoExpiry` and `TestALostTimeLastsFromTheSurvivorToTheFirstPrimary`. Every second machine's salvage in the simulator now has a fast clock.
- **Cost:** One more entry, and a second command for each revocation that is later than the survivor. No logged command changes. The bug remains for a log in format 7 or earlier, and for a clock that is over two days fast. One that is over a day fast also makes certificates that are not yet valid.
