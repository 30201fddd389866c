# What replicas do for a broadcast

## The problem

On thirty machines a fleet command to a million of two million listeners passed at about 100,000 a second. The first group's primary applied for up to 87% of each second, or 6 to 8 µs a recipient.
To deliver in 4.2 s on machines that are at times half as fast as ours, we aimed at 1.5 µs. **The lane now takes under half of what it did, and misses that aim.**

## The benchmarks

`BenchmarkFleetCommand` had shown 4.1 µs. It sent confirmations whole, where edges send them briefly, and hardly reviewed any recipient. It now does both, and prints the digest and a sum of all answers.
`BenchmarkBroadcast` runs real replicas. Thirty stand-ins for edges follow the feed, get permits and confirm at once, so it shows what the replicas alone allow. It reproduced the 6 to 7 µs.

    go test ./internal/lab/largefleet -run - -bench 'FleetCommand|Broadcast' -benchtime 1x -v -gateways 2000000 -commanded 0.5 -rate 1000000 -replicas 5 -restart

## The limit

A recipient's state is about 13 cold cache lines: four for its new topic, three for its hold, three for its position and three for its fate. Overlapped prefetches cost 35 to 45 ns a line on these virtual machines, which is about 0.5 µs.
Its gateway's key is a SHA-256 of 130 ns. The lane made that five times for each recipient, and twice more for each review.

## What changed

Nothing that is logged or replicated has changed. The benchmark's digest and answers are as they were before, and so were the fingerprints of 1,200 seeds of the simulator, with upgrades among them.

Each step has its own changes, so the rows show what those gain by themselves. These are three runs in turn on an idle machine of 32 cores, of `ea86eb60` and of the code of `dec6d606`, with `-rate 400000`. That machine's memory was slower in the last run.

| ns a recipient | before | after | what changed |
|---|---|---|---|
| store, to new topics | 1,321, 1,160, 1,098 | 560, 545, 773 | The sender's warning looked up each hold by itself, and waited for three misses in a row. It now asks for 64 at a time. Keys are made while the entry is decoded ahead. |
| store, to known topics | 1,003, 902, 922 | 391, 312, 427 | The same |
| permit | 753, 659, 639 | 313, 261, 387 | A part keeps its names' hashes for a minute, so a permit reads no name. The list of awaited records lost an order that nobody used. |
| confirm, with its screening | 3,841, 3,102, 3,067 | 1,366, 1,110, 1,734 | An advance that only raises a number takes a short way. It had found its position four times and copied it about twelve. No topic is looked up for a record above the last that any topic has lost. |
| one review | 1,646, 1,724, 1,677 | 336, 333, 516 | It asks for positions in groups, and looks up a hold only if its gateway has a revocation. |
| a separate write | 1,093, 641, 663 | 695, 615, 936 | A new topic's place in the index is asked for. **That shows no gain.** |
| its confirmation | 2,733, 1,858, 1,914 | 832, 763, 1,058 | As above |

The review and the sweep keep their pace, since that is replicated. We had expected the sweep to matter, from a profile of 24,000 listeners. On thirty machines it was not among the lane's large costs.

A listener's first confirmation can name commands that it was not handed, and is then not brief. We found that by counting in a drill, after the short way had been built for brief ones alone. It now takes both.

A search for a record's part was made without branches, and we took it to be cheap. On thirty machines it was a seventh of the lane, since its ten steps wait for each other. A small table of the last parts found has replaced it.

### The feed

Every edge is sent every command. A recipient took 226 bytes, which a replica wrote and compressed for each edge: 6.8 GB for a million recipients and thirty edges, before compression.
A part now goes as one `wire.Run`, which is encoded once in a pass and copied to each feed. A recipient takes about ten bytes. An edge that speaks format 8 gets runs, so nothing is negotiated.

Sending each edge only its own listeners' records was not built. A replica would have to learn of two million registrations as they move, and an edge could not serve a gateway that comes to it later from memory.

### Checkpoints

They were spaced by bytes, and a recipient with its permit and confirmation takes about 80. So a restart could have had to replay thirteen million. A commit number now counts as at least 128 bytes toward the 1 GiB, which makes that four million.
Ordinary one-off writes have more bytes than that, and are spaced as before. A large state that takes very small writes gets its checkpoints up to three times as often. This rule was not timed by itself.

## Real replicas

`BenchmarkBroadcast` with five replicas, in the same three runs. The first broadcast makes the topics, and the second finds them. The later build also has other work of those hours, and lacks the table of parts.

| | before, first | second | after, first | second |
|---|---|---|---|---|
| 99% have their permits, s | 6.3, 5.8, 7.3 | 5.4, 5.2, 6.3 | 2.8, 2.5, 2.9 | 2.5, 2.1, 2.5 |
| the primary's lane, µs a recipient | 6.1, 5.7, 7.2 | 5.3, 5.2, 6.3 | 2.7, 2.3, 2.8 | 2.4, 2.0, 2.4 |
| a backup's lane | 4.2, 3.7, 4.8 | 3.6, 3.6, 4.1 | 1.9, 1.7, 2.0 | 1.7, 1.6, 1.8 |
| all of the primary | 10.8, 9.7, 11.7 | 8.7, 8.5, 10.0 | 7.1, 6.3, 7.3 | 5.7, 4.9, 5.7 |
| all of a backup, with its feeds | 10.1, 8.6, 10.5 | 7.8, 7.7, 8.7 | 4.9, 4.5, 5.1 | 3.8, 3.5, 4.0 |

After both, a start of all replicas took 5.7, 5.5 and 7.3 s before, and 3.8, 3.1 and 3.8 s after. The start of 27 s that a test had seen, on cores that listeners kept busy, was not repeated.

It costs up to 32 MiB for the names' hashes, and 16 bytes for each recipient of an entry that has been decoded ahead.

## What was not kept

| idea | outcome |
|---|---|
| Answer a barrier that has its batch to itself without the lane (`dec6d606`, reverted by `1bc4c382`) | The stand-ins' barriers then had a p99 of 11 to 15 ms, against 124 to 188 before all these changes. But a real edge sends its barrier in one batch with its confirmations, and paces its wake-ups by that wait. It also changes the order of the simulator's events, and four tests then failed, which were not traced: `TestAReaderThatALimitOutrunsGoesOnWithWhatRemains`, `TestACommandIsBroughtByOneEdgeAndTheOthersAreToldSo`, the coverage of `TestArchiveSeeds`, and seed 34 of `-focus healing`. In that seed a primary began to rebuild a replica that had worked 9 ms before, which may be a fault of its own. |
| Look for unknown recipients on another core, while the part is stored (committed and reverted) | On a busy machine storing to new topics took 376 and 417 ns against 533 and 483, and to known ones 315 and 447 against 315 and 344. It was not timed on an idle one. |
| Log confirmations without screening them | Not built. It would save about a tenth of the primary's lane, and break the promise that a repeated commit needs no log. |
| Keep the feed's last answers for the next edge | Not built. Each edge is at a position of its own, so a backup decodes an entry several times. With runs that is about 0.25 µs a recipient, and not on the lane. For a million separate commands in 10 s it took 37% of a core at the busiest backup, and compressing 25% more. |

## What stands in the way

The profile of the lane is now flat. On thirty machines, at `91eaea66`, the primary's lane had these shares:

| | |
|---|---|
| Asking for memory ahead, which waits for page walks | 27% |
| Applying confirmations | 22% |
| Screening them, with its part of the first row | 18% |
| Storing parts, and answering their senders | 17% |
| Permits | 9% |

There the primary's lane took 3.8 µs a recipient and was about 60% busy, and the backups' took 2.8 to 5.1. For a million separate commands in 10 s the lanes were 16 to 41% busy.
A confirmation depends only on its own gateway's position and fates, so several cores could share that work. But the digest, the answers and the checkpoints' copies all go in the log's order, and that design was not tried.
