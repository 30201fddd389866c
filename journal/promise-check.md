# Checking the promises from outside

## The problem

The simulator and the drill share code and assumptions with the product, so a promise that was misread once
is misread in its check too. `promisecheck` was written from the documents alone, without reading the
implementation or the drill's audit. [docs/promises.md](../docs/promises.md) lists what it checks.

## Choices

| question | chosen | instead of, and why not |
|---|---|---|
| When to judge | Afterwards, from a file of observations | Asserting in the clients: a rule could not be run again on an old record, nor shown to fail on a doctored one. |
| Against what | The replicas' final records, and "answered before asked" on one clock | A linearizability search: commit numbers already give the order, so there is nothing to search for. |
| Which call an answer is for | The earliest identical one on its connection. Calls that could be confused go over another. | The latest: any call may be answered twice, so a late answer would look like a wrong one. |
| The readers' records | Each distinct record once, and readings as lists of indexes | A copy for each of the seven readers. As it is, a record takes about 90 bytes a write. |
| Killing all five | Pause two backups first, and then spoil two of the other three disks | A plain kill: the writes would be on all five, and losing two disks would prove little. |
| Starvation | Seconds in which others were served while one gateway waited | A latency limit: it would measure the machine and the outages. |

Only the chosen ones were built.

## What it found

All runs were on a 32-core machine that other work shared, with 30 to 150 gateways on 1 to 40 slots.

| | runs | faults | records | P1 to P9 broken | HTTPS reads that were behind |
|---|---|---|---|---|---|
| before `1b7852d` | 12 | 625 | 936,423 | 0 | 62 of 15,676, some in every run |
| after | 5 | 477 | 643,950 | 0 | 0 of 14,962 |

`docs/http.md` said that a read includes every write acknowledged before the call. That was untrue in two ways:

- A read from a named replica could be a few commit numbers behind, with no fault at all.
- A read from the primary could be answered by a deposed one. With the primary and an edge paused together and
  then woken, a read ended at 90,723 although 90,758 had been acknowledged. This was seen once, in a run of
  57 pauses. It did not recur in 268 after the fix, which is weaker evidence than for the first.

Now every HTTPS read first passes a no-op through the log. Trying the documents by hand also showed that a read
after a commit number that did not exist yet got an empty 200. It is now `invalid`.

One of the 12 runs used `record`, while all seven processes were killed from outside for 2, 8 and 25 s. No run
here had a real power cut or partition. The longest that a gateway was passed over was 16 s, with a 7 s lease.

To see that real loss is noticed, all five folders were rolled back: 11 rules broke, with 239 of 489
acknowledgements false. That run is now a test.

## Wrong guesses

- The first run passed every rule, with 255 HTTPS reads. The stale read from a replica needs about 250 reads to
  show once. One clean run says little, so the report prints how often each rule applied.
- The first reader made one call at a time, so a pause stopped it too. The deposed primary showed only after
  reads overlapped and an edge was paused along with the primary.
