# Fences

## The problem

A restarted replica counts for nothing until a quorum of the others has admitted it. So with a site lost, restarting one more process stopped the group until somebody ran `start --without`. So did a power cut beside a machine that had been dead for days.
An independent test of 0.6.0, by a model, found that to be the commonest way to need a person.

[The rules](../docs/internals/replication.md#fences) were [modelled first](fences-and-unsaved-votes.md).

## Options

| rule | what it would tolerate | verdict |
|---|---|---|
| Fences | Any restarts, once the group has worked for a while without the absent | Chosen. P1 and P9 stay whole. |
| Peers vouch for a restarted replica | A restart at any time | It loses a write with one old disk: C may have committed with D and E, unseen by A and B. |
| A cold start with four of five | A power cut that takes a machine | P9 would become "two disks that are bad or absent". Not built, even as an option. |
| A witness in the host's memory | Processes' crashes, and no reboot | Beside fences it adds only a restart in the first 10 s. Not built. |

Three cases have no safe rule, since two runs leave the same disks:

- **A power cut takes a healthy machine.** That looks like a write on C, D and E, of which C and D have come back old, and E is slow.
- **A third replica restarts before the fence.** That looks like a write on C, D and E while A and B were cut off, and an old disk at C.
- **A fenced site returns after a third replica has died.** If A, B, D and E went on without C, then A and B could later come back old beside C, and show a fence that still stands. This one resumed by itself before fences, and is their price.

## The delays

A fence costs something only if the silent run is alive, and others stop before it has been readmitted. It gains whenever others restart.

With no replica to spare, any one restart stops the group, so the delay is 10 s. That outlasts an ordinary restart. With one of five silent it takes two restarts, so the delay is a minute.
The design had two minutes. One delay of 10 s for both was simpler, but would fence each replica of a rolling reboot, and put the price within reach of short partitions that move from one machine to the next.
These are judgements: we have no figures on how often each happens.

## Figures

Drills on real processes, with default settings and ideal links, on an idle machine of 32 cores, three times each at `5fe952a0`. Every audit passed. Before fences, the first three cases waited for an operator.

| case | writes/s | measured |
|---|---|---|
| Two replicas lost for 15 s, and a third is killed and started: the gap | 75,000 | 324, 326, 324 ms |
| Then the three lose power for 2 s: the gap, less those 2 s | 75,000 | 568, 952, 564 ms |
| One lost for 64 s, and the four lose power for 2 s: the same | 15,000 | 0.56, 1.37, 0.58 s |
| Two are frozen for 13 s, and return fenced: the worst second's p99, which is usually 14 ms | 75,000 | 49, 27, 25 ms |
| The same at `dbfd6744`, without fences | 75,000 | 49, 20, 18 ms |

So being fenced adds little or nothing to a return, but no return is free.

The first two rows are `drill lost-site`. When its two replicas came back from 32 s without power, the worst second's p99 was 147, 328 and 328 ms, and the next ten were at 18 to 37 ms.
The third row's drill ran on the same machine, and restarted its four replicas at about that moment. The rise began with writes that were due before the return, so it is probably that drill's doing. It was not measured alone.

With the machine dead for three minutes, 3,000 writes/s, and a hundred other busy processes, the third case took 1.6, 3.8 and 2.4 s.

## What the design had missed

| found | by | change |
|---|---|---|
| A restarted candidate knows no roster, so it cannot tell whether a fence may stand. | Reading | A bit of the header says so, beside the excuses. |
| The opening of an operator's start kept an old excuse. If a cold start had readmitted that replica, and the opening never committed, two old disks could then lose a write. | Reasoning. It takes four candidacies, and the model has two. | A cold opening keeps only the excuse that it used. The model does the same now. |
| The prototype fenced whom the primary missed. One cut link between two sites then fenced a site that could have led. | Reading | Nobody in reach may hear the replica. |
| The first three to return from an outage fenced the rest. | Reading | Silence counts only under a primary. |
| Fenced runs still took themselves for members. They stood for ever, and `status` said "choosing a primary". | Reading | Replicas that a fence parts do not count each other. |
| A fence that only a deposed primary had voided the votes of a quorum that lacked it. | Reading | A candidate ignores the roster of a vote that it cannot count. |
| A candidate could not know of another's recall, and would invite for ever. | Reading | Complaining beats carry the recalls. |
| Two excused replicas that came back empty blocked a start beside one more bad disk. | Reading | An excused replica votes only with a whole disk. |
| If one of the three had a full disk, or the whole log to copy, the site's return could not help. | Reading | After 10 s without a commit the primary calls a cold start that names the site. |

Each has a story in the simulator, and a planted bug that fails it. Over 35,000 seeds, three quarters of them with `-focus fences`, found no fault in the rules. All their failures were the new oracle's own, but for one:
when sites were lost during a run's set-up, the group was down for 24 s, and a consumer's doubled patience then passed the limit on readers that stand still. That is [mended in the consumer](bugs/consumer-kept-an-outages-patience.md).

One gain was not planned. After a fence of two, each of the other three has every write. So a third death needs only `replace`, where it needed a salvage.

## Snapshots with memory

A machine that is put back with its memory is a member that has forgotten its acknowledgements. One such replica can lose a write, with or without fences.

| option | verdict |
|---|---|
| Compare the beats' numbers | Not enough. A replica that is alone for as long as its snapshot was old has caught up with them. |
| The peer decides | A late beat looks the same. Only its sender knows what it has sent. |
| The hypervisor's generation id | It needs root and a guest driver, and not every hypervisor changes it. Not built. |
| Peers remind a run of its furthest promise | Chosen. It costs 16 bytes in each beat. |

It works only once a peer that heard the later beats is in reach. The tests copy a replica's memory within one process; it was not tried on a hypervisor.
