# Two stops that the fence's rule did not cover

Both are mended by [proof of work](../proof-of-work.md), and neither lost data. An independent test, by a model, found them on real processes at `9cc6505c`, and saw both at `8faf7ef8` too. The causes are from reading `vsr/fence.go`.

## A replica that only its neighbour hears

- **How it showed:** A site with two replicas lost large packets, and one of them lost its connections to the other sites. Neither was fenced in 35 s, against the promised 10. A restart elsewhere then stopped writes, in 4 runs of 5.
- **Cause:** A replica counts as heard if any live peer hears it, even a peer that stores nothing. Only live replicas are judged by their work, so this one counts as working.
- **Fix:** A peer passes on that a replica says it works, and not that it is heard.
- **Test:** `TestAHalfWorkingSiteIsFencedThoughOneOfItsReplicasIsHeardOnlyByTheOther`.

## A disk that hangs just before a fence

- **How it showed:** A site was cut off for 15 s, and 4 s into that a disk at another site hung. Writes stayed stopped after the site's return, in 3 runs of 3.
- **Cause:** A stalled replica counts towards the quorum that a fence needs until it has been stalled for 10 s. So the primary logs a fence that cannot be committed.
- **Fix:** Only replicas that work just now count towards that quorum.
- **Test:** `TestWritesResumeWhenASiteReturnsThoughADiskHungJustAfterItsLoss`.
