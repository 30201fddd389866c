# Short timers on a starved machine

## The problem

A 150 ms timeout gives a short failover, and must not cause needless ones. With five replicas, two edges and a drill offering
240,000 writes/s all pinned to two cores (about three times what they could do), the primary changed 15 times in five minutes.
Nothing was lost and the longest gap was 236 ms, but each change resends every batch in flight, when there is least room for it.

A replica already forgave silence during which it had not run itself. That misses the case in which it runs, late, while the
primary or its own socket readers do not.

## Options

| option | why or why not |
|---|---|
| A longer fixed timeout | Every frozen primary then costs that long, on healthy machines too. |
| Learn from gaps between a peer's beats | A real pause or partition teaches the same lesson as load, so one fault would slow the next failover. |
| Learn from this replica's own late ticks | Chosen. It is local evidence of starvation, and zero on a healthy machine. Six times the lateness is added; a gap over 300 ms is a pause and adds nothing. |

Only the last was built. In two runs each of 45 s plus 25 s of drain, side by side on separate pairs of cores, backups' states
changed 2 and 9 times before, with one new primary, and not at all after. The five-minute run, repeated, had no change of state at all and
acknowledged 20.8 million writes against 17.7. Its audit was incomplete: the consumer and two replicas had not been read to the end when
the drain ran out. The factor of six was a first guess, and was not tuned.

## Later runs

None of these changed its view. The processes were pinned to the cores named, on a machine with other work (load average 30 to 50).
The closed loops are `peers run -peer harrowgate -workload overload -window 300s -max-log-bytes 1000000000 -read-back=false`, and
in each the cluster's count of writes equalled the acknowledgements.

| cores | load | commit | writes/s | longest gap, s | largest process, MiB | other |
|---|---|---|---|---|---|---|
| 2 | the drill above, with time to drain | `afdc145` | 66,000 for 18 minutes | 0.13 | 314 (replicas) | audit passed, 71,415,843 records |
| 2 | `-connections 4000` | `534909e` | 62,000 | 1.6 | 172 | 2,082 reconnections |
| 2 | the same | `05e3571` | 86,000 | 0.6 | 174 | 142 reconnections |
| 8 | `-payload 1024` | `534909e` | 229,000 | 0.9 | 678 | 125,021 told to retry |
| 8 | the same | `05e3571` | 300,000 | 1.2 | 678 | 495 told to retry |

The closed loops' gaps and reconnections [are probably the generator's](memory-in-overload.md#where-that-throughput-goes): it has 64,000 or 256,000 goroutines on the same cores.

## The rules as built

### View changes

Every 20 ms each replica sends every other a heartbeat, or **beat**, on a connection of its own. It gives the sender's view, how far its log
goes and whether it misses the primary. A backup complains in this way after 150 ms ([`failure_timeout`](../docs/reference/settings.md#nodetoml)) without its primary's beat, or when that connection closes. A replica that is itself
kept waiting for a processor stretches all these timeouts, this one by up to 1.8 s, and shrinks them again within a minute.
In a group of five a backup complains at once if it hears only two others, and both complain, since they need it for a quorum.
After a second without a command or any trouble, a replica **rests**: it beats and ticks every 50 ms. A beat that is 25 ms late ends that, so timeouts are noticed as promptly.

1. A replica that hears a quorum of complaints becomes a candidate. The one with the newest log does so at once, or of several the [healthiest](../docs/internals/health.md#the-verdict),
   and the others wait 50 ms for each that is ahead of them. Replicas that have yet to rejoin are waited for only if the rest make no quorum. One that cannot hear a quorum changes nothing.
2. It syncs the number of the next view of which it would be the primary, and asks the others for their votes. The request
   names each one's [boot id](../docs/internals/replication.md#starting-and-rejoining), so a process that has restarted since cannot answer it.
3. A replica votes once in a view, after syncing that view.
4. With a quorum of votes from logs no newer than its own, the candidate opens the view. No log and no
   table moves in a view change.

These times assume writes and round trips of under 20 ms. Beats carry each replica's latest time for a write, and echoes that measure the round trips. What a quorum needs beyond 20 ms
is added to a candidate's turn, to its wait for votes while somebody is still saving its view, to a handover, and to the time after which a disk counts as stalled. No replica becomes a candidate while a live peer is one, unless that one's disk has stalled.
So an election settles on disks of any speed, and a change of primary holds writes up for about ten syncs.

A primary resigns when it has been out of touch with a quorum for 150 ms more than `failure_timeout`: 300 ms by default. Every other reason to give way is a matter of [health](../docs/internals/health.md#who-leads), and ends in a handover.

In a handover the primary stops proposing, waits until the chosen backup has the whole log, and tells it to start a view change. If the backup stops getting nearer, a primary that an operator
asked carries on. One that is giving way resigns instead, provided that the others make a quorum.
