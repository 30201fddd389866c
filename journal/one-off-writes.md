# One-off writes, and receipts that stay in place

[A later entry](applying-from-summaries.md) lets short bursts pass, replaces `PassOne`, and traces the slow seconds.

## The problem

One core applies a group's log. A meter's write took it 1.4 to 1.5 µs on an idle machine of 32 cores, so a group carried about 700,000 a second. The aim was twice that, and a replica of ten million listening gateways in 5 GiB.
Each write opened a session, evicted another, and moved two credentials in the order of receipts. A checkpoint then read the receipts in that order, which is at random in memory.

## Saying that nothing follows

| option | outcome |
|---|---|
| A new tenure | Edges of 0.6.0 refuse it, so each client would have to know the format. Not built. |
| **A window of 1** | Such a client cannot send anything before its answer, so it loses nothing without a slot. `PUT /v1/writes` and the firmware protocol already send it. |
| The edge guesses for the rest | It would have to change the registration, and knows nothing of a gateway's past. Not built. |
| **The table guesses** | The last two receipts show how the credential writes. |

At first a window of 1 never got a slot. Then a repeated `PUT` was answered 409 `already_applied` in the smallest cluster, where it had always got 200. Now a free slot is still taken, so a fleet that fits the table sees no change.

The first guess asked only for a pause of four tables' worth of commit numbers. By arithmetic that would have delayed 2% of the writes in `storm`, whose gateways write at random times, and so moved its p99. It now asks for 5 s, or for a slot that would be gone in 150 ms.
The Go client keeps its window of 16 by default: it would guess from the same facts as the table.

One drill of each, with three replicas on a busy machine:

| p99, ms | 0.6.0 | now | the table |
|---|---|---|---|
| `rare`, scale 0.05: meters; feeders | 124; 123 | 123; 121 | full |
| `pipeline`, 0.02: bursts of 16; of 8 | 1,100; 705 | 1,100; 705 | not full |
| `storm`, 0.02: live gateways | 143 | 152 | full, and 9 leases evicted in both |
| `evicted`, 0.02: live gateways | 352 | 352 | full, and 17 in both |

### What wrong guesses cost

Against 0.6.0, `drill bench/scenarios/everyday.toml` kept its p99, but its p99.9 rose from 172 to 184 ms and its slowest write from 247 to 336. We suspected the edges' turns and the resting beats, or a slower failover.

It is the guess. These meters write at random times, and the slower ones often pause for 5 s. If the next write then follows within a round trip, it finds its session ended, and goes again with a new registration.
The simulator of speed shows it, with the quantiles added to its report, and once with `writesAtOnce` never true:

    go run ./cmd/harrowgate-speedsim -scale 0.3 bench/scenarios/everyday.toml

| 451,211 writes, in ms | p99 | p99.9 | p99.99 | the slowest |
|---|---|---|---|---|
| without the guess | 125.6 | 130 | 133 | 188 |
| with it | 126.0 | 142 | 249 | 322 |

The 10 s before the primary is killed have the same tail. By arithmetic, wrong guesses reach at most about one write in 400 of a fleet that writes at random on such links, so they cannot move its p99 much.

| cure | why it was not built |
|---|---|
| No guess | The Go client's default window of 16 would lose the doubled rate. |
| Let the late write join its ended session | The client has been told of the end, and sends the write again, so it would run twice. |
| Require two pauses to be nearly equal | About a fifth of the wrong guesses would remain (est.), and so would the slowest write. Pauses are counted in commit numbers, so periodic meters would fail that test just when a peak changes the rate. |

**The slowest writes had a second cause.** A wrong guess explains two round trips, which are 240 ms, and those writes took three. A trace of the simulated gateways showed why.
The two datagrams leave within milliseconds, so the `stale` for the second can overtake the `registered` for the first. The client then knew its session only from a receipt, dropped its standing, and registered without writes.
That receipt proves as much as the overtaken answer, if the registration is under 4 s old, so the Go client now takes it so. The Python client has one ordered connection, on which no answer overtakes another.
At scale 0.15, without the kill, the simulator had 31 writes over 200 ms and a slowest of 311. It now has 10, and 220. `TestAWriteThatFollowsARareOneNeverTakesAThirdRoundTrip` shows it. The second trip remains.

## Forgetting without an order

| option | outcome |
|---|---|
| A hand that goes round the table's memory | Replicas number their records differently after a restart. The switch would have had to move ten million. |
| Second chance, on the list | When the table first fills, every credential has its bit set. The hand then forgets recent ones, and the horizon jumps to the present. |
| The oldest of 16 neighbours | Busy gateways that were installed together are neighbours, with the same result. |
| **Keep the order only from seven eighths full** | The order serves only to forget, and limits that grow keep the table under half full. A crowded table follows the old rule, with the old code. |

So the switch converts nothing, and takes no time or memory. A protection that begins in a roomy table ends by the clock, and only its count is kept, by quarters of a second. If forgetting meets one, it joins the old queue.

The price: a limit that is lowered far below the fleet drops credentials in the order in which they came. And an upgraded replica keeps its scattered order, with slower checkpoints, until it next loads one.

`TestLeanRulesAgainstModel` has the rules a second time. The simulator's theme `receipts` has 4 to 8 receipts for 8 to 12 gateways, and an oracle that looks for every owed reply after each entry. 1,713 seeds of `receipts,any` passed, and 13 planted bugs are caught.

## What each step gained

`BenchmarkResume` with 2,500,000 gateways, on a busy Intel machine. Each pair ran within a minute or two, and can be compared only with itself.

| step | ns a write, before | after |
|---|---|---|
| No slot, and in place (`BenchmarkState`) | 1,043 | 920 |
| Prefetching for writing | 855 | 654 |
| Asking ahead for what a checkpoint's copies change, during one | 1,004 to 1,340 | 829 to 1,147 |
| The usual write in one step, `PassOne`, which then served three writes of four | 656 to 727 | 515 |

**The first step gained little, to our surprise.** The time had moved to harmless lines, such as a function's first. The scout had read each record on another core, so the first store to it waited for that core, and every later store behind it. Prefetching for writing ended that.

**In real replicas it gained less still:** 1.25 and 1.30 µs against 1.39 to 1.49. Their profiles had no scouting. Each newcomer closed the latch until the end of its entry, and the scout then gave up that entry. The gateways that had kept the first slots now got their first receipts one by one,
so nearly every entry had a newcomer. Any fleet that grows by one gateway in 300 writes had the same loss. The latch now opens after 32 commands, unless group after group needs it.

`PassOne` shares the decision with `Register`, and repeats its effects for the plainest case. That is logic written twice, for a quarter of the lane's time. A test requires the same answers, snapshots and digests from both ways.

## Results

`9cc0fc74` and `4d031774` ran in turn on an idle machine of 32 cores, with logs in memory. The commands are in [performance](../docs/performance.md). The later commit also has other work, such as postponed checkpoints and cheaper edges. The lane's time is the figure that belongs to this change.

| | before | window 1 | window 16 | aim |
|---|---|---|---|---|
| a group's highest rate, thousands/s | 548, 662, 740 | 1,221, 1,323, 1,253 | 1,177, 1,103, 1,264 | twice |
| the lane's µs a write at that rate | 1.70, 1.50, 1.34 | 0.81, 0.75, 0.79 | 0.82, 0.90, 0.78 | |
| the worst second's p99 at 700,000/s, ms | 830, 414 | 37, 111 | 98 | 30 |
| the same at 1,200,000/s | | 1,565, 297, 818 | | 60 |
| servers' µs a write at 200,000/s; of which the replicas' | 56.4; 32.4 | 40.8; 24.2 | 44.4; 22.3 | half |

**Every aim is missed.** The medians are 1.9 and 1.8 times the old rate. At 700,000/s the seconds between the first and the last had 13 to 35 ms. The first probably pays for the newcomers that close the latch; the last was not traced. 1,200,000/s is the lane's limit, so it has no room to catch up.
Below its limit the lane takes 1.2 µs a write, probably because an entry that need not wait is neither decoded ahead nor scouted.

## What was not kept

Three real replicas on the idle machine, before `PassOne`. Its host's other tenants moved one build between 1.07 and 1.19 µs, and later to 1.35, so only large differences would show.

| tried | µs on the lane |
|---|---|
| nothing | 1.19, 1.07, 1.16 |
| Two goroutines that decode ahead, as in all the rows below | 1.06, 1.02 |
| No tags at all, which bounds what one record for receipts and tags could gain | 0.92, 0.99 |
| Prefetching six commands ahead, in place of 32 at once | 1.08, 1.34; on the Intel machine 0.89 against 0.72 |
| The scout also fetches each record | 1.00, 1.35 |
| Prefetching for reading, once the scout no longer fetches records | 1.02, 1.30 |

Varints without branches made a checkpoint no quicker: 3.05 s against 2.98 in six.

**One record was not built.** A write now touches three cold pages on the lane: its receipts, tag and topic. They take about 0.25 µs together, and one record would save two. Tags and topics have other limits and lifetimes than receipts, and each table loads in parallel with the others.
That is the next step if the lane must be quicker, and it would gain about a fifth.

## Memory

It is nearly unchanged, and misses the aim: `BenchmarkState` peaks at 7,066 MiB with ten million gateways that all listen, of which the tables are 6,508.

| bytes for each gateway | |
|---|---|
| receipts and voucher | 191 |
| the ledger | 140 |
| position | 110 |
| topics, 1.1 of them | 106 |
| tag | 71 |
| hold | 66 |

5 GiB needs about 190 fewer. One record would save about 60 (estimated), since it shares only keys, links and indexes. The rest would need packed commit numbers in the receipts, and the [three ideas](large-tables.md#what-was-not-built) for the ledger and positions.

## The rules as built

### One-off writes

A session whose requests all come with its registration has no use for a slot. So when none is free, it passes in the same way and evicts nobody. A client says that nothing
follows by yielding with a window of 1, as `PUT /v1/writes` and the [firmware protocol](../docs/reference/firmware.md) do. For any other registration with its first one to three requests, the table guesses so if all of these hold:

- The credential's last session ran some requests, and no more than these.
- The pause before that session was at least half as long as the present one, in commit numbers.
- The present pause has lasted 5 s, or the group is so busy that a slot would last under 150 ms.

A wrong guess makes the next write wait for one round trip, and changes no outcome.
