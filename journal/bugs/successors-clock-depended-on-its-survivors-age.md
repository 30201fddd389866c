# A successor's clock depended on its survivor's age

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** A cluster was salvaged from an old disk, and then from a newer one. A rebooted gateway's write was stored 15 s after its deadline. Every clock was right.
- **Cause:** The seam's jump, as long as the survivor's age, stayed in the clock. So the second successor was behind the first, by too little to doubt that one's deadlines.
- **Fix:** The seam makes at most two days of a jump, and the first primary makes just the rest. See [the decision](../backup-dates.md#the-date-of-a-seam).
- **Test:** `TestEverySuccessorOfALogHasTheSameClock`, and a planted bug that `TestTheClockOfASalvagesMachineEndsNoExpiry` catches.
- **Cost:** A log in format 7 or earlier keeps the seam of 0.7.0, which trusts the operator's clock.
