# Open: a primary that mends only its first hole can stop the cluster

- **Found by:** the simulator: seed 280282425 at `62c75d1a`.
- **How it showed:** Three replicas all ran, and nothing committed in two minutes. One stayed at op 54 of 117. No entry was lost.
- **Cause:** The primary had come from a checkpoint, and lacked ops 19 to 84. The backup that had made up its quorum restarted, and held the log from op 48. Its admission needed the third replica, which needed op 55.
  Only members help a backup catch up, so that op had to come from the primary. The primary asks only for the start of its first hole. The restarted backup had released that, but only a member's release excuses an entry. The third replica had it, but its log was not proved.
- **Fix:** None was kept. In a trial, `excused` also counted peers whose logs are proved, and the seed then passed. That rule also decides when a disk counts as whole, and it has not been shown safe there. Fetching the rest of a hole first has not been tried.
- **Test:** `TestAPrimaryMendsALaterHoleWhileTheFirstMustWait` in `internal/lab/sim`, which is expected to fail. Damage alone did not show it: the restarted backup then mends itself from the third replica.
- **Cost:** None.
