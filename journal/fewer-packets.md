# An edge that is short of packets

## The problem

On [separate machines](thirty-machines.md#the-roofline), an edge's interface sent about 100,000 datagrams a second and dropped the rest. In a herd, each request waited over 50 ms, and so got `Held` as well as its answer.

**A wrong guess** was that the interface also dropped the edge's packets to the replicas. In run 10, one edge's dropped and sent packets added up to its UDP datagrams, and TCP repeated 73 segments a second of 38,000.
The loop went through the gateways. Each lost reply made one send again, mostly to another edge, so the log took up to three copies for each write that it applied.

`bench/packets` shows the same on one machine, at a fortieth of the size. Gateways offer 24,800 writes/s for 3 s, the primary loses power, and the edges may send 28,000 datagrams a second.

    go build -o bin/harrowgate ./cmd/harrowgate
    bench/packets/run.sh 28000 bin/harrowgate drill bench/packets/alarms.toml --warm --replicas 3 --edges 2

## The options

| option | |
|---|---|
| Send answers, and leave out `Held` | Measured below. A gateway that hears nothing repeats, which costs a place in the log and another reply. |
| Limit the edge's rate to an estimate of the interface's | Not built. A host that withholds processors also causes drops, and a low estimate would throttle a healthy edge. |
| Have `Held` say how long to wait | Not built. It saves some repeats, but a lost answer then costs the whole of a generous estimate. |
| A first timeout of a second, and no `Held` | Not built. Every lost datagram would cost a second. |
| **Answer new requests in time, and let the old ones wait** | Chosen. Those that have been told `Held` cost no more by waiting. It never idles the cluster, so a false alarm costs only order. |

[Edges](../docs/internals/edges.md#short-of-packets) has the rules.

**The first version failed.** It passed a request over after 10 ms, and delayed `Held` only once the request had left for the primary. Answers come in lumps, so it still told up to 40% `Held`, even with a queue of 40 ms.
With the primary killed, on a busy shared machine, the alarms' p99 was 5.5 and 5.4 s before, 4.3 and 3.1 s with that version, and 0.17 s in one run with the whole 120 ms used as a buffer.
Reading Linux's counts twenty times a second took 2% of an edge, so a steady one now reads them once a second.

## Results

`d6833629` and `657dfc62` alternated on a machine that ran nothing else, each run on six cores of its own. The five new variants ran side by side, and their host withheld about a core in the last two rounds. Every audit passed.

| build | alarms' p99, s | messages for each write |
|---|---|---|
| before, with no limit on packets | 0.22, 0.23, 0.23 | 2.05, 2.05, 2.05 |
| before | 7.7, 1.7, 9.0 | 3.10, 2.22, 3.44 |
| **as kept** | 2.8, 6.2, 2.9 | 2.38, 2.88, 2.37 |
| but in the order of arrival | 7.0, 5.6, 7.9 | 3.03, 2.87, 3.27 |
| but with `Held` after 50 ms | 5.9, 3.9, 6.4 | 2.79, 2.59, 2.85 |
| but without spreading bursts | 6.0, 4.7, 4.8 | 2.86, 2.64, 2.60 |
| but with no `Held` for a rare writer's first copy | 3.3, 2.6, 3.9 | 2.42, 2.25, 2.59 |

The median fell from 7.7 to 2.9 s, and rose again without any one of the three measures. But the ranges overlap, since a run may escape the loop or fall into it by chance, and three runs are few.
Leaving `Held` out did no better or worse than the noise, so the edge keeps saying it.

The floor of 0.23 s is far off. One reply each already takes 89% of the interface here, and the edge acts only after the first drops, whose repeats use up the rest.

## A million commands

Run 16 missed for another reason than packets. Five edges got exactly seven or eight full answers a second from their feeds, which was just the rate of the commands, and never caught up.
Up to 44,000 collects waited at each. Every barrier looked at them all under the read side's lock, and the datagram door waited for that lock, so writes stopped too.

| change | gain by itself |
|---|---|
| A feed that is behind asks ahead, and a replica runs two passes for such feeds. | Not measured alone. |
| Its waiting collects are looked at twice a second. | That work was 23% of an edge's profile, at about 36 times a second. |
| The door queues reads for another goroutine. | Not measured alone. |
| Two of a gateway's three new registrations need no answer. | Eight datagrams a command became six: 729,449 and then 669,108 in `shed-load --warm --scale 0.03`, with 30,925 commands. |
| Large answers of the feed are compressed with S2. | 157 bytes a record became 10 with one payload for all, and 141 became 62 with random ones, for 0.12 and 0.25 µs (`BenchmarkShrinkAndExpand`, on a shared machine). |

The last came from a later run with a million fleet commands, in which one backup sent the feeds 330 to 366 MB/s, and the commands were heard after a p99 of 9.8 s. Each gateway meanwhile repeated its collect about 15 times, since it could not be told that it had caught up.
With compression, the feeds brought each edge up to 33 MB/s of records, against 21. But in that run the million were stored in 1.2 s and not 6, and the repeats filled the edges' interfaces: the p99 was 15.6 s.
Having a gateway register again without that word would end those repeats. That was not built, since a program may wait for "caught up" before it acts.

Letting only one edge send the first wake-up would save two more datagrams. It was not built, because the quickest of three edges hides a slow feed.
