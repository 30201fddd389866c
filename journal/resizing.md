# Changing the number of replicas

## The problem

A utility starts with three machines and wants five years later. The size was fixed at `init`, because it sets the quorum,
and here a disk may come back old: a replica cannot trust what it remembers of its group's size.

## Options

| design | for | against |
|---|---|---|
| In place. Replicas 3 and 4 follow without a vote. Each entry's header says who votes: three, both majorities, or five. | No pause, no second process, no new ports, and no second copy of the log. It can be called off at any step, and an edge that was down still finds replicas 0 to 2. | Every quorum rule gains a case: commit, election, cold start, barriers, and the proof that drops an overdue entry. The primary of a view can no longer be `view mod n`. Other hosts need moves as well. It does nothing for splitting a group, so there would be two mechanisms. |
| **A fork.** A new set of replicas copies the log and takes over at one entry. | No quorum rule changes. Any hosts will do. A split is the same fork with a range. | A host that stays runs two replicas meanwhile, and keeps other ports. Writes wait for an election. |

Only the fork was built. The first was worked out on paper. Its trouble with old disks has an answer, which no model has checked: take the last step only when all three old replicas hold the joint one, so that a cold start of three always hears of it.

Within the fork:

| question | chosen | not chosen, and why |
|---|---|---|
| What applies the log before the fork? | The replica's own node, fed from outside. Its peers, edges, clock and ticket keys are then ready at the fork. | A follower with a state machine of its own. It would need its own checkpoints and trimming, and every connection would be made while writes wait. |
| How does an entry show its lineup? | The high bits of its view. Edges already follow the highest view, and a salvage can tell from the log alone what the old replicas logged after the fork. | Spare bits of the header: there are four, and a log can span more than 16 resizes. |
| Where is the plan? | In the group's own log, which must order it against the fork in any case. | The directory. Resizing group 7 would then need group 0, for no gain. |
| How are old replicas shut out? | The lineup is in the certificate. | Revoking by name and date, as a move does. Renewing an old replica would defeat it, and an edge that had the revocation from another group would refuse the retired replica that tells it the way. |
| When does `cluster.toml` change? | Once, at the command, to list both lineups. Later commands ask the replicas. | When the resize is done. That needs a second command, or a `status` that writes. |

`move` uses the same follower, so its new machine has applied the log before the group is a replica short. The time that this saves has not been measured.

## What went wrong

- The first rule was that a folder becomes whole when it reaches a fork that names it. The simulator stopped a group in 3 of 700 runs. A new replica had missed the fork, the old ones had retired, and one real disk failure then made too many disks look lost. Such a folder has acknowledged nothing, so it has lost nothing. It now counts as whole once a peer has had a primary, and may not stand until it has the fork. Spin finds a lost entry without that second half.
- The same stop came back in 3 of 2,000 runs, for a replica that a primary had taken past the fork, and that restarted before it joined. The first Spin model had no check of progress that could show either.
- Random faults did not catch a planted bug by which a replica votes before it has synced the fork. A story does.
- A new replica first counted as ready only if it had applied, 50 ms later, all that the primary had at its last offer. On a busy group it could never do that from 70 ms away, and the resize never ended. It now gets 200 ms.
- An independent sweep found writes stopped for good. Four of five new replicas were following an old one whose disk was full. It answered every request, and never got the fork. A follower now leaves a source that is behind the primary, and turns to the primary once that has ended.
- Calling off was only a resize to the present size. A script that came a moment late began another resize, and took that for success. `--call-off` fails instead.
- A node that took only part of a piece had the rest fetched again, and paid the copy's pace for it twice. One simulated follower never caught up.
- Kills during resizes put commit numbers up to 83 days ahead, beyond a salvage's lead. The bug was in every cold start: it read the sum of the clock's jumps from a state that was still loading. Eight replicas on a few cores made loading slow enough. A cold candidate now waits until it has applied what it knows to be committed.
- An operator's folder from before the resize was useless once the old replicas were deleted. It now asks the edges.

## The pause

In the simulator's calm network, this is the longest time from the fork's proposal until a write is acknowledged, over both directions and each of the eight replicas as the victim.
The command is `go test -v ./internal/lab/sim -run WaitLittle`.

| fault at the proposal | longest wait |
|---|---|
| none | 21 ms |
| a replica is killed | 23 ms |
| a replica freezes | 165 ms |
| a host with a replica of each lineup is cut off | 168 ms |

Two choices keep the last two short. Each new replica follows another old one, the primary too, so no majority of them waits at one source. And once it has offered itself, it leaves a silent source after about 100 ms instead of 5 s.

With real processes, a drill took five replicas to three, 12 s into 100,000 writes/s from 41,000 gateways, of which 1,000 wrote ten times as often. Everything ran on one virtual machine of 32 cores.
Its processors waited for their host about as long as they ran, and the drill fell seconds behind, so the gateways' latencies say nothing of the resize. The gap is the longest in the whole run without an acknowledgement.

| commit | longest gap in ms | the resize took, in s |
|---|---|---|
| 74694f8e | 152, 118, 62 | 5.4, 28.7, 32.0 |
| 18a9dea7 | 96, 74, 78 | 11.3, 33.5, 29.6 |

All six audits passed. Thirty seconds is long for 12 s of log. At those commits the follower did not fetch a second checkpoint at the end of its copy, which had seemed needless once it applied the log.
So its node applied all that was written during the copy, after the blocklist had been rebuilt from the same entries. The second checkpoint is back. These runs have not been repeated since.

## The rules as built

### Who knows which lineup serves

Only the replicas. `cluster.toml` lists the lineups on both sides of a group's latest resize, and each command asks them. If they are gone, it asks the edges where to look.
An edge keeps what it has heard in `lineup-G.json`. A new lineup's primary also tells each edge where it is, through the edge's binary port, so one that was down throughout needs no old replica.
So does a primary that has moved. It calls the edges in the directory and in its folder's `edges.txt`, with the ALPN `harrowgate-announce/1`, and sends its lineup and every replica's move.

### Further rules of a fork

| Only the runs that the fork names are members, and only once they have synced it. Other runs rejoin, or all start cold. | A restarted replica voting without what it had acknowledged. |
| Only the folders that it names are whole. Damage gives a folder a new id. | An empty disk counting in a cold start because it has copied the old log again. |
| A named folder is whole even if it missed the fork, once a peer has had a primary. A replica without the fork never stands. | A good disk counting as a lost one after the old replicas have gone. |
| A follower overwrites a folder whose meta files give read errors only after the old primary has proved, by a barrier, that there has been no fork. | Replacing a log that the new lineup counts on by a copy of the old one. |
| The old replicas retire only after the new lineup has committed an entry. | The fork being on no majority that still runs. |
| `retired.json` lies beside the data folder. | An emptied disk helping old ones to start again without the fork. |

Ticket keys reach it from the edges.
Its primary revokes the other lineups under a name of their own, so that other groups stop trusting their signatures.

### An edge that nobody can tell

An edge that was down throughout has only the old replicas' addresses. Once those are gone it can learn the new ones only from a connection that reaches it, which the new replicas make to its binary port. If a firewall stops that, no message passes between the edge and any node that knows, so no rule of the nodes can help. An operator's command could carry the lineup, but copying `node.toml` already does.

### What the model leaves out

It takes the fork as committed, and leaves out the old lineup, checkpoints and deadlines.
The [simulator](../docs/internals/simulator.md) runs both lineups and the edges: `go run ./cmd/harrowgate-sim -focus resize`.
