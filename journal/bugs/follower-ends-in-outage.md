# `consume --follow --name` ended in an outage, and blamed a group for a slow output

- **Found by:** two independent testers (models).
- **How it showed:** It exited 1 when a position could not be stored within `--timeout`. On several groups, a reader of its pipe that took over 10 s made it report a silent group.
- **Cause:** A commit that timed out was final. A group's silence was measured by the wall clock.
- **Fix:** A follower keeps the position and tries again. It also waits for its first answer, unless `--timeout` is given. Silence counts only while `consume` waits for a batch.
- **Test:** `TestAFollowerOutlastsAnOutageWhileItsPositionWaits`, `TestAFollowerThatStartsInAnOutageWaitsForItsEnd` and `TestASlowOutputIsNotTakenForASilentGroup` in `test`.
- **Cost:** None.
