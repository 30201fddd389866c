# A command's wait when a site is lost

## The problem

A command should be stored within 250 ms. In the 10 s in which a site was lost at the peak, [runs on separate machines](thirty-machines.md) had a p99 of 311, 332, 401 and 541 ms, and writes stopped for 200 to 336 ms.

## The limit

Two kinds of command make up that p99.

| command | share of the 10 s | least wait, with sites 10 ms apart |
|---|---|---|
| It is sent while there is no primary. | 2% | Up to about 220 ms: 150 of silence, and then complaints, the invitation, votes, the first entry, telling the edges and a commit. |
| Its edge was in the lost site, and so is the next that it tries. | up to 1.1%, for senders of one a second | Two timeouts of at least 100 ms, and a commit |

So quiet machines can just meet the target, and 30 ms more from syncs or a busy host use up the margin. A client does not know which edges share a site.

The [simulator of speed](speed-simulator.md) now has sites: `go run ./cmd/harrowgate-speedsim -edges 15 -seed 1 internal/lab/speedsim/testdata/site-lost.toml`.
That run reports a late recovery, because a gateway learns that its edge is gone only when it next writes.

## What was changed

| cause | change | its gain by itself |
|---|---|---|
| The second timeout was half as long again as the first. | On a link of under 40 ms, with a third edge to try, it is no longer. | The simulated p99 for seeds 1 to 3 went from 265, 253, 253 ms to 228, 221, 220. Meters' stayed at 632 to 637. |
| With two of five gone, an election needs all three survivors' complaints. In run 23 one complained 190 ms after the others. A late tick stretches a replica's timeout by six times its lateness, which would explain that. | A backup that hears only two others, both complaining, drops that stretch. | In a simulator story with one pause of 120 ms, the election took 758 ms, and now under 250. |

Groups of three keep the stretch. There one other replica's word would be enough to end a view on a busy machine.

## A copy for a third edge

[On thirty machines](where-the-time-goes.md#the-misses-and-what-stands-in-the-way) the p99 was still 258 to 266 ms, with a bump of waits that fitted two timeouts. A sender knew six edges, of which two were lost.

A priority credential on a link of under 40 ms now sends its first repeat to the next two edges, and stays with the one that replies first. If both are silent it goes on to a fourth.
The cluster may log both copies, and runs one. Both count as copies when the client must prove that a write did not run.

These are the simulated p99s of the worst 10 s, for seeds 1 to 3 of the command above.

| edges | commands before, ms | after | meters before | after |
|---|---|---|---|---|
| 6 | 219, 216, 224 | 164, 170, 177 | 596, 593, 592 | 595, 593, 593 |
| 15 | 226, 223, 227 | 199, 189, 188 | 630, 624, 626 | 629, 626, 628 |

With 15 edges, five are lost, so a third try can still meet a dead one. A command that must first read the cluster's clock sends that request to one edge at a time, as before.

## Not built

| idea | gain, estimated | why not |
|---|---|---|
| A shorter silence than 150 ms | as much | Hosts pause machines for that long, and each pause would be an election. |
| Invite while the candidate saves its view | two syncs | It changes the order that the model of elections checks. |
| Tell edges of the winner before its first entry commits | 10 ms | The primary would need a queue from before its term. |
| Let every gateway repeat to two edges at once | 100 ms for the second kind | Each such write would be logged twice, just when edges are short. |

## Wrong guesses

- That the election decided the p99. In the simulator it was the clients' timeouts: with 6 edges, where a second dead edge is rarer, the p99 was already 206 ms.
- That the shorter timeout could do no harm with two edges (`6af81cfa`). It brought the fall back to TLS forward, and a story in which one of two edges is blocked then failed.
