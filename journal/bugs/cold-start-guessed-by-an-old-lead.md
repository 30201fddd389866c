# A cold start took its own guess for a sign that clocks were set back

- **Found by:** the simulator: seeds 280008483, 280094886 and 280100926, and 7740605 with `-moves`, at `efa37a7b`.
- **How it showed:** After a power cut the cluster's clock was a day ahead, though no wall clock had been set back. That ends every pending deadline. It runs no write late.
- **Cause:** The entry that opens a cold start has a guess at the clock: the date, and the last lead that the replica has applied. The log may hold a lower lead, if the wall clocks stepped ahead just before the outage. A jump of the replica's monotonic clock raises the guess too. Once the log was applied, the primary found that entry ahead of the wall clocks, and counted the outage as a day.
- **Fix, which was undone:** A primary left its own guess out of that comparison. Then [a write ran late](write-ran-late-just-after-a-cold-start.md), which is worse than a refusal.
- **What that fix did not cover:** If that primary fails before it has begun to count, the next one adds the day, as in seeds 280094886 and 280100926. It sees the same log as when the guess was right and the wall clocks have been set back since, and then overdue writes could run.
  The opening cannot go without a time, since the next gap in the commit numbers is measured from it. Reading the lead from the entries that have yet to be applied has not been tried. It would not cover a jump.
  Seed 280287182 at `62c75d1a` adds the day with no power cut: the replicas restart in turn until none has a count, a monotonic clock jumps by 5 minutes, and the next primary is cut off as it starts.
- **Fix:** [A lost count now ends every earlier deadline](../lost-count.md), so there is no guess. The opening of a cold start has no time of its own unless the clock is known, and the jump comes in a later entry, once the whole log is applied.
- **Test:** `TestAPrimaryDoesNotTakeItsOwnGuessForAnUnknownOutage` and `TestAPrimaryDoesNotTakeAnothersGuessForAnUnknownOutage` in `internal/lab/sim` require that the expiry clock gains no more than the wall clocks had.
- **Oracle:** It used to allow the day. It now takes out only the jumps.
- **Cost:** None.
