# `publish --json --timeout` gave up on a slow reader

- **Found by:** an independent tester (a model).
- **How it showed:** It failed under a program that read five lines a second, and under one that filled a buffer and then paused. Version 0.3.0 waited for both.
- **Cause:** The limit that is meant for the cluster was applied to the output too, and only a whole write of 4 KiB counted as progress.
- **Fix:** The output gets 360 times `--timeout`, as `consume` gives its pipeline. Any change in what the pipe holds counts as progress.
- **Test:** `TestPublishWaitsForAReaderThatPausesLongerThanItsTimeout`, `TestPublishWaitsForASlowReaderOfItsOutput`, and `TestOutcomesThatAreNeverReadAreGivenUp` in `cmd/harrowgate`.
- **Cost:** A reader that has stopped for good cannot be told from one that pauses, and so is noticed only after up to twice that time. A signal still ends the command in 2 s.
