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

With those changes, a command by `Collect` took about 12 datagrams and not 15. [The figures](../docs/performance.md#commands-backups-and-large-tables) narrowly miss most targets: the edges are then 75% busy, so only a cheaper command gains both on time and on other writes.
`drill shed-load --scale 0.25`, of separate writes and with its primary killed, had them heard within 0.7 s at p99, and stored within 1.8 s.

## The short exchange

| exchange by UDP | datagrams | sent by edges | heard after |
|---|---|---|---|
| Wake, collect, register again, confirm | 11 | 6 | 1.5 round trips |
| One edge brings the command, and the other two wake as before (not built) | 8 | 4 | 0.5 |
| **The other two wait, and are told `Have`** | 6; 6.2 measured | 2 | 0.5 |

- The edge makes the read as if the gateway had just sent a `Collect`. So barriers, permits and expiry are the same code.
- `Have` replaces no registration. A quiet `Listen` would, and after two lost ones in a row the gateway would no longer know which request its edge replies to.
- Standbys wait 0.1 s, and 1 s only while their edge is waking many. Always waiting 1 s would delay a third of all commands by that much while one of three edges is frozen.
- The price is that a permit is logged without asking the gateway. One that has lost power counts as online while its lead stands, so a cancellation names more. In `drill orders`, whose gateways lose power every 10 s, 776 were `may_have_had` and not about 100, in runs on a busy machine.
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
