# `publish --json --timeout` gave up on a slow reader

- **Found by:** an independent tester (a model).
- **How it showed:** It failed under a program that read five lines a second.
- **Cause:** Only a whole write of 4 KiB counted as progress.
- **Fix:** Any change in what the pipe holds counts too.
- **Test:** `TestPublishWaitsForASlowReaderOfItsOutput`.
- **Cost:** A reader that has stopped is noticed after up to twice `--timeout`. One that fills a buffer and then takes nothing for that long cannot be told from it: until the time is up the two do the same, and `--timeout` has asked for an end. Keeping the outcomes in memory would only put the same choice off until the input ends. Outside Linux, a reader must still take 4 KiB in that time.
