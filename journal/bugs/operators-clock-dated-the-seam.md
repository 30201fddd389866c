# One fast clock on the operator's machine expired every waiting command

- **Found by:** an independent test, by a model.
- **How it showed:** `restore`, `salvage` or `promote` ran on a machine that was an hour fast. A command that was valid for 30 minutes was then dropped as expired. The new cluster's backup could restore and replay no time for that hour, and `status` blamed the replicas' clocks.
- **Cause:** The seam had that machine's time. The expiry clock never falls, and the catalog marked every date up to the seam's as lost.
- **Fix:** The seam has its survivor's date. Its last entry begins a jump of the clock, which moves neither the date nor the expiry clock, so the first primary takes both from the replicas. The catalog's lost time runs to that primary's first entry. See [the decision](../backup-dates.md).
- **Test:** `TestTheOperatorsClockMovesNeitherTheDateNorTheExpiryClock`, `TestTheClockOfASalvagesMachineEndsNoExpiry` and `TestALostTimeLastsFromTheSurvivorToTheFirstPrimary`. Every second machine's salvage in the simulator now has a fast clock.
- **Second fix:** A log in format 7 or earlier still got a seam with that machine's time, since a primary of 0.7.0 cannot finish a jump. Now `promote` takes the date from the standby's replicas, and one group's salvage from the other groups. Both refuse if this machine is so fast that those nodes would refuse its certificates. Where no running node tells the date, the seam is in format 8. The tests are `TestAFastClockExpiresNoCommandInASalvageOfFormat7` and `TestAGroupsSalvageTakesTheDateFromTheOtherGroups`.
- **Why no seam in format 7 can do it:** A primary of 0.7.0 adds a whole jump to the wall clock plus the log's lead, so the seam may change the lead only by whole jumps. It skips the numbers from the last entry's date to the present, so that entry must have the date of the salvage. And every entry ends the expiries before its own date.
- **Third fix:** With nobody to ask, a clock that is days fast looks just like a right one with data that is days old. Beyond two days the seam has a date in the future, and the expiry clock never falls. Merely waiting loses nothing, since the certificates begin a day after that date. But `renew` from a right clock, which the replicas' error suggests, let the cluster start at once, with waiting commands expired. The replicas can tell what the command cannot. So no primary begins on a seam that has that machine's date, until their wall clocks have reached it, and `status` says to run the command again. The tests are `TestAClockThatIsThreeDaysFastEndsNoExpiry`, with a planted bug, and `TestASalvageWithAClockThatIsThreeDaysFastExpiresNoCommandAfterARenewal`. The first used to require that the seam itself leave the expiry clock alone. It now requires that no primary ever has an early one, for 36 ages, errors and earlier seams. `TestAPromotionIsRefusedOnAMachineThatIsADayAheadOfMostReplicas` has the check of `promote`.
- **Seams that would start at once,** worked through and not built: The seam could keep the survivor's date, and log how far it has skipped numbers. But a first start skips numbers before it applies the seam, so it would skip the survivor's age again. Or the seam could make whole jumps too. Successors' clocks would then differ by their survivors' ages, and one could take another's old deadlines.
- **Still open, without a loss:** If that clock is over a day fast, the certificates are not yet valid, and the command must be repeated. Certificates that only begin earlier would keep their date of issue, which no `replace` from a right clock then revokes. Dating them and the seam by the data would harm every restore of old data with a right clock: a later revocation of a node's name would shut the new node out, and the first start would skip the numbers of an earlier successor. `TestASalvageWithAClockThatIsTwoDaysFastMakesValidCertificates` is expected to fail.
- **Cost:** One more entry, and a second command for each revocation that is later than the survivor. No logged command changes. A cluster that this version restores or salvages cannot run on 0.7.0. Nor does an edge of 0.7.0 serve one group that was salvaged while no other answered. `salvage` says so (`TestAGroupsSalvageSaysThatItHasSwitchedTheFormat`).
