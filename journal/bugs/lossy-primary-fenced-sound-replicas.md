# A primary that lost what it sent fenced sound replicas

- **Found by:** the simulator, with six seeds among 22,500 at `8faf7ef8`: 840112630, 840113999, 840122051, 840125850, 840126349 and 840126728. The 65,000 seeds before the [wider fence](half-working-site-was-never-fenced.md) had no such failure.
- **How it showed:** Nothing was committed for 2.6 to 5.5 s. The four seeds that we traced fence after 60 ms, where the default is 10 s. The primary's site lost 20 or 40% of what it sent, and within about a second a sound replica was fenced. Every quorum then needed the lossy site.
- **Cause:** A replica that falls behind and has no sound path from the primary counts as one that stores nothing. That is also how every replica looks to a primary whose own link is the fault.
- **Fix:** A primary without steady paths to a quorum fences only replicas that nobody hears. Since it takes up to a second to learn that, no replica that is heard is fenced sooner.
- **Wrong guesses:** We first left the single seed open, as a matter of the short delay. Then the first half of the fix alone mended those four seeds, but not the story below.
- **A second mistake:** That fix first left such a replica out of the check that a quorum remains, too. An independent test, by a model, then had a primary count on a hung disk, and log a fence that could not be committed. Writes stayed stopped after the fenced site's return. The rule now only narrows the final choice, as `TestAnUnsteadyPrimaryDoesNotCountOnAReplicaThatStoresNothing` checks.
- **Tests:** `TestAPrimaryThatLosesWhatItSendsFencesNoSoundReplica`, which failed before the fix, and a planted bug. All six seeds pass.
