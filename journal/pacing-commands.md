# Pacing commands, and the short exchange

## The problem

With 0.6.0, a fleet command from 12 senders to 500,000 listeners was stored in 1.3 s and heard after 20. Other writes' p99 rose from 7 ms to 520, in both groups, and an urgent command took 18 s.
The edges were full, and handled 820,000 datagrams a second: a gateway that is woken and must wait repeats itself. The only guard was a constant pace in each sender, which several senders multiply.

`bench/commands/run.sh` repeats the measurement. The figures are from an idle machine of 32 cores: 6 edges share 12, each group has 4, and the load 12. Links take 40 to 120 ms and lose 0.1%.

## The design

A gateway that has not been woken costs nothing, so the excess waits before the wake-up. [The rules](../docs/internals/edges.md#pacing-commands) have three parts.

| part | chosen | rejected, and why |
|---|---|---|
| What sets the rate | The time of the edge's own barriers and permits. They wait for the same processors, locks, links and disks as everybody else. | A window of woken gateways: those that are offline never return. Processor use: the edges may share cores, and the limit may be the primary. |
| Fairness | One line for each fleet command, or for a credential's writes, with new lines first. | One for each sender: its own urgent command would wait. |
| Senders | Parts of fleet commands wait at the edge. Separate writes get `retry_later`, through the code that sheds load. | Refusing parts: 12 senders have 390,000 recipients under way before the first wake-up waits. Holding writes: each later write of the credential would have to wait behind them. |

An edge knows only its own queue. Telling the other edges the longest would let one slow edge hold back every command, although each gateway has two more. So an edge without listeners puts nobody off.

## Finding the rate

The first rule cut the rate by a fifth when trips were late, and then grew ever faster. In a model with a round trip of 100 ms, others waited up to 175 ms: when a trip shows the excess, three more steps of growth are on their way.
Three changes brought that to about 45 ms. A cut starts from the rate of 200 ms ago. Lateness brakes at once, so the queue drains. And growth begins again very slowly. Cutting only after two late reviews matters with a disk that pauses: the model then served 72% of its capacity, and not 41%.

The slack was a wrong guess at first. At 10 ms the rate stopped rising with the edges 60 to 70% busy, because the primary batches more under load, and a trip of 7 ms is then normal. Each row is one run:

| slack | exchange | 99% have it after | heard after the commit, p99 | other writes' p99, in the two groups |
|---|---|---|---|---|
| 10 ms | collect | 14.2; 14.2; 17.0 s | 3.0; 2.6; 4.3 s | 36, 17; 22, 41; 77, 52 ms |
| 20 ms | collect | 14.7 s | 4.2 s | 210, 293 ms |
| 30 ms | collect | 9.4 s | 3.6 s | 41, 82 ms |
| 10 ms | short | 12.2 s | 2.1 s | 19, 13 ms |
| 20 ms | short | 8.5; 7.6 s | 2.4; 2.1 s | 27, 30; 34, 44 ms |
| 30 ms | short | 6.8 s | 2.2 s | 38, 16 ms |

In the bad run at 20 ms one edge's rate rose from 30,000 to 115,000 in under a second. Growth is now bounded in absolute terms, and slower after a cut. The slack is 25 ms, the most at which the model's waits stay under 80 ms.

The first gate for parts raised its inflow by 20% in each tick while the queue was short. When the feed paused for 300 ms, it reached twelve times the rate, and the queue 2.5 s. The feed's lag now counts as backlog, and growth is slow once there has been any.
That gate also let the edge with the shortest queue give its own senders nearly everything. Each command is now held back by its own line, which all edges serve equally.

With those changes, a command by `Collect` took about 12 datagrams and not 15. The figures narrowly missed most targets: the edges are then 75% busy, so only a cheaper command gains both on time and on other writes.
`drill shed-load --scale 0.25`, of separate writes and with its primary killed, had them heard within 0.7 s at p99, and stored within 1.8 s.

## On thirty machines

With three sites the rule above was worse than none. In `ten-million`, a million separate writes were stored with a p99 of 8.7 s, where 0.6.0 took 0.5. In `ordered`, a million recipients of fleet commands heard them 12.2 s after the commit. The machines were half idle.

| cause | evidence | change |
|---|---|---|
| Jitter was taken for overload. | An idle barrier took 29 ms, and 43 at p99. "Usual" followed the quickest trips, so the rate fell to 2,000-3,000 on edges that could serve 25,000. | "Usual" is a mean, and the slack grows with the jitter. |
| Every edge's gate opened at once. | Each grew by 20% a tick until its feed showed a backlog, which took 0.1 to 1 s. Up to 90,000 wake-ups then waited at an edge. | An edge with listeners grows by 3%. |
| A slow edge put its senders off. | Its queue counted wake-ups that the gateways' other edges had made needless. | Those count as taking no time. |
| A refusal costs a writer seconds. | Its client backs off, and narrows its window. | Separate writes are refused at 1 s, and not 0.5. |

The metric `edge_wake_rate` hid this, since it added up five groups' rates.

`serveBetweenSites` models the first cause, for an edge that can serve 30,000 a second. The mean of 20 seeds, in wake-ups a second:

| | jitter alone | with pauses of 80 ms, and a late first second |
|---|---|---|
| as it was | 15,400 | 6,400 |
| a mean, with a slack of a whole usual trip | 26,100 | 14,200, but it broke the limit on others' waits where there is no jitter |
| **a mean, with a slack of six times the jitter** | 27,200 | 20,000 |
| the same, growing quickly back to half of the rate before a cut | 27,200 | 20,000: removed |

The test of recovery after the primary has moved had been lengthened from 5 to 10 s. It passes in 5 again.
The four changes ran on the machines only together, once each:

| | before | after | with urgency |
|---|---|---|---|
| separate writes: stored, p99 | 8.7; 8.5 s | **0.17 s** | |
| the same: heard after the commit, p99 | 1.6 s | 1.2 s | |
| fleet commands: heard after the commit, p50 and p99 | 7.3; 12.2 s | 0.9; **4.5 s** | 0.8; 3.7 s |
| the same: from the send, p99 | 13.2 s | 11.8 s | 14.2 s |

**Urgency** multiplied an edge's slack by the length of its queue, from 0.6 to 1.6, so that edges would share a busy primary by need. One run showed no clear gain, on hosts that withheld more than before, and it was reverted.

That profile also showed 15% of the primary's time spent clearing a buffer of 2 MiB for each answer to a feed. Those buffers are now recycled. That gain was not measured by itself.

## The short exchange

| exchange by UDP | datagrams | sent by edges | heard after |
|---|---|---|---|
| Wake, collect, register again, confirm | 11 | 6 | 1.5 round trips |
| One edge brings the command, and the other two wake as before (not built) | 8 | 4 | 0.5 |
| **The other two wait, and are told `Have`** | 6; 6.2 measured | 2 | 0.5 |

- The edge makes the read as if the gateway had just sent a `Collect`. So barriers, permits and expiry are the same code.
- `Have` replaces no registration. A quiet `Listen` would, and after two lost ones in a row the gateway would no longer know which request its edge replies to.
- Standbys wait 0.1 s, and 1 s only while their edge is waking many. Always waiting 1 s would delay a third of all commands by that much while one of three edges is frozen.
- A brought fleet command's permit is logged without asking the gateway. At first one that had lost power counted as online for 12 hours: in `drill orders`, 776 were `may_have_had` and not about 100. No later word can clear such a gateway, which may have had the command and then lost power.
  So a fleet command is now brought only within 2 s of the registration, and otherwise takes at least 8 datagrams. A broadcast took about 10 a command, against 7 before and 12 by `Collect`. That drill, with a split, then had 37 and 55. Ordinary writes have no fate, and are brought as before.
- A lead outlives the check of its ticket. So the edge checks the ticket's key and end again before it brings anything, and counts revocations, so that one which overtakes the registration still ends it.

## What a command still costs an edge

About a fifth is system calls, a sixth is expanding AES keys and collecting their garbage, and the rest is spread thin. Go's AES cannot be keyed again in place.
A listener's timer took 8.5% with its registration, by moving through a heap of 250,000 three times for each command. It now stays where it is, and a new registration reuses the old one's memory.

## Replies at a full interface

An edge did not learn that its interface's queue had dropped a reply. With `IP_RECVERR` it does, but such a socket also gets every ICMP error, and a million gateways that are gone would wake its reader a million times.
So replies leave by further sockets on the same port, to which the kernel's steering gives no datagram. Nobody reads them, and a send that fails with an old error is repeated.

Refused replies are offered again newest first. A prototype that sent the oldest first had a p99 of 27 to 31 s in `bench/packets`: every reply was late, so every gateway repeated.
A driver's drops are still not reported, so the counters and the spreading of bursts stay for those.

**It has not been shown to help the p99.** Six runs of `bench/packets` at once, on five cores each, which left them short of processors:

| alarms | p50, in s | p99, in s |
|---|---|---|
| 0.6.0 | 0.9, 0.9, 0.9, 1.1, 1.2, 1.3 | 2.8, 2.8, 3.3, 4.0, 4.1, 4.5 |
| `ea16a368` | 0.1, 0.5, 0.6, 0.7, 0.8, 0.9 | 1.1, 3.8, 4.0, 4.7, 4.7, 5.8 |

One run alone, on a busy machine, had a p99 of 1.9 s. The target is a median of 1.5. The builds differ in much else, and the cause of the tail is not traced.
Unlike the prototype, fresh replies go straight to the interface, and one that is refused is dropped after 4 s.
[Another order](full-interface.md) has since replaced it.

## Listeners by UDP through an upgrade

An independent test, by a model, had found such listeners deaf for over 40 s in two upgrades from 0.6.0. Its scripts were not kept. We upgraded a cluster under 90 listeners of today's client, which got a command every 0.3 s, every 2.3 s or only at the end.
With the edges stopped in turn none was deaf, in four runs that included a roll-back, and the longest wait was 0.74 s. With the edges killed in turn, 68 were: 0.6.0 keeps no file of its listeners, so nobody can recall them.
That would explain the report, but is not shown to be its cause. The steps of the upgrade now say so.

## Where it stands

`bench/commands/run.sh` on an idle machine of 32 cores, in turn. The first four rows' builds still brought every fleet command.

| | 99% have it, s | heard after the commit, p99, s | other writes' p99 in the worse group, ms | an urgent command, p99, ms |
|---|---|---|---|---|
| `4cdfc409`, by `Collect` | 11.1, 9.7 | 2.4, 2.1 | 99, 104 | 339, 330 |
| with the changes for sites | 9.0, 9.0 | 1.6, 1.8 | 84, 135 | 306, 298 |
| `4cdfc409`, short | 8.2 | 1.8 | 58 | 186 |
| with those changes | 7.0 | 1.6 | 39 | 258 |
| **`699eadb1`, by `Collect`** | 9.7 | 1.9 | 131 | 383 |
| **the same, short** | 8.0, 7.7 | 1.9, 2.2 | 78, 98 | 327, 401 |
| the same with `GOGC=800`: by `Collect`; short | 13.8, 9.4; 9.4 | 2.8, 2.6; 3.1 | 124, 132; 728 | 380, 527; 1,044 |
| target | 10; 5 if short | 2 | 50 | 250 |

So honest fates cost the short exchange about a second. `BenchmarkBroadcastByConnections` has 15,000 listeners at one edge, which is near this machine's limit on open files. In one run each:

| | TLS | HTTPS | MQTT |
|---|---|---|---|
| 99% have it, s | 0.81 | 0.77 | 0.86 |
| another gateway's writes, p99, ms | 3.4 | 2.9 | 17 |

| miss | what stands in the way |
|---|---|
| Other writes and urgent commands | Not traced. Both are later in the last runs than before them, on another host and with other changes. We guessed at garbage collection, but collecting less often did not help. Six edges of four threads each share 12 cores, which are about 85% busy during the broadcast. |
| The short exchange's 5 s | The edges took 84 to 87 s of their 12 cores, or 170 µs a command with their other work. That alone is 7 s. System calls are 22 to 30% of it, and collecting garbage about 12%. |
| Fleet commands on thirty machines | The primary's apply lane was 82 to 94% busy at about 110,000 commands a second, on a host that withheld a fifth of its time. Edges got unequal shares of it, so some had 3 to 5 s of wake-ups waiting. |
| The lane's 4 µs | `BenchmarkFleetCommand` takes 4.1 with two million gateways: 1.1 to store, 0.5 to permit and 2.4 to confirm. The profile is flat, and hashing names again is 8% of it. |
| An edge without listeners puts no sender off | It has no feed and no queue, so it would have to be told of the others'. That is a new frame between replicas and edges, and was not built. The wake-ups are still paced. |

## The rules as built

### Pacing commands

A gateway that has not been woken costs nothing, and one that has been woken and must wait repeats itself. So wake-ups wait in a queue, as do the answers to gateways that wait in a read by TLS, HTTPS or MQTT.

| part | rule |
|---|---|
| Turns | Each fleet command, and each credential's other writes, is a flow. Flows take turns, and a new one goes first. Beyond 16,384 they share one. |
| Broadcasts | Once 64 of a flow wait, an edge wakes first the gateways for which it has rank 0. [The others wait in a reserve](waking-once.md#the-design). |
| The rate | It starts at 5,000 a second, and never falls below 1,250. It grows by up to 7%, or 2,500, in each 50 ms while barriers and permits are about as quick as usual. |
| Braking | A trip is late if it takes 15 ms longer, and half as long again, and the time of 70 wake-ups more. That brakes the rate at once, and two in a row cut it. So does a full interface. Trips that vary by themselves get up to a usual trip more. |
| The queue's length | It is counted in time. A wake-up that another edge has made needless takes none, and an edge that the others [outrun](waking-once.md) counts no queue. |
| Parts of fleet commands | They pass at about that rate: faster while the queue is short, down to a quarter as it nears 1.5 s, and not while their own flow waits 0.75 s. Short lists go first. |
| Parts that wait | One that has waited 1 s, or exceeds 8 MiB of them, gets `retry_later`. |
| Separate writes | While the queue is over 1.5 s, a credential that has wake-ups in it gets `retry_later`. |

A sender is put off by the queue of its own edge. `harrowgate_edge_wake_ups_waiting` and `harrowgate_edge_wake_rate` show both.
