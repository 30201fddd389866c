# Waking each gateway once

## The problem

On thirty machines, `4cb9b6e4` had a million fleet commands heard by half after 7 s, and by 99% after 28.8. [The limit](where-the-time-goes.md#the-table) is 2.1 s: six datagrams each, through interfaces that carry 100,000 a second.
A million separate commands were stored after 24.6 s, at the 99th percentile. The traces showed this:

| what | evidence |
|---|---|
| The first half waited for group 0. | Its apply lane was 85% busy at 100,000 commands a second, and a confirmation waited about 240 ms. |
| Edges shared that unevenly. | In one second some woke 20,000 gateways, and others 2,000, the least rate. By the code, an edge whose wake-ups ran out for a moment took the primary's queue for usual, and never gave way again. |
| The tail waited at slow edges' gates. | Those had up to 55,000 wake-ups waiting, and held their senders for them. Other edges had woken those gateways long before. But an edge learned that only from a new registration, and a gateway without a lead makes none until it is woken. |
| Three edges woke each gateway at once. | 11 datagrams and often a `Held`, all before the last gateway had heard. Edges dropped packets from about 60,000 a second. |
| Every edge made a record for every recipient. | About 1.7 µs each, with the read side locked, and 9% of an edge's time. |

`bench/commands/run.sh -syncs 5ms -stalls 30ms -starved 0.3` shows the tail on one machine.

## The design

| part | chosen | others, of which none was built unless it says so |
|---|---|---|
| Who wakes first | The registration's id and the credential, modulo 3. All our clients give their three consecutive ids, so edges agree without a word, and listeners in the field gain. | A random order at each edge: 99% have heard only after 78% of all wake-ups. |
| The other two | They wait in a reserve, until the edge has no others or for 3 and 3.5 s. An idle edge takes the newest, to which a slow one comes last. | Dropping those that the log knows as confirmed would end them for good. But a credential may have two listeners, and the log knows only one. Moving them into the queue after 2.5 s was built: they then counted as backlog, and closed the gate. |
| The first edge's registration | It stays, and the gateway's confirmation ends the repeats. Clients took that from TCP already. | Taking the `Collect` for the answer: a delayed copy of an old one would end the repeats of a lost wake-up. |
| The gate | An edge measures how many of its wake-ups bring a `Collect`, and counts no backlog below a sixth. A Go sender also leaves an edge that stores under eight parts while it holds one back. | No gate: the wait would move from the sender to the edge, and bursts of parts would delay group 0's writers. |
| The feed | A stem keeps a run as it came, and makes a record when that is read. The tables' cache misses overlap. | Sending each edge only its own listeners: any edge must answer a sleeping meter, and a new registration. |
| The rate | It is cut only by two late trips in a row. Its slack grows as it falls, so the quickest edges give way first. No trip counts as usual within a second of a wake-up that has waited. | See below. |

One in sixteen of the reserve's oldest leaves in any case. That shows whether they are needed, as they are behind one load balancer's address, or beside a dead edge.
Flows [take turns in the reserve too](bugs/a-second-command-waited-in-the-reserve.md).

## What each change gains

These are counts, from `TestABroadcastIsHeardBeforeMostOfItsNeedlessWakeUpsAreSent` with one constant changed. Its gateways never register quietly, which makes 13 of the real 11.

| | datagrams for each gateway, until the last has heard | in all | the last has heard after |
|---|---|---|---|
| no ranks | 12.1 | 13 | 1.73 s |
| ranks | 6.8 | 13 | 1.08 s |
| ranks, and the first registration is kept | 5.1 | 11 | 1.08 s |

`BenchmarkFeedOfABroadcast` took 920 and 980 ns a recipient with expanded runs, and 440 and 530 with kept ones, on a very busy machine. The feed keeps 31 bytes of each, and not 164.
The gate and the sender's change of edge were not timed apart. With 120,000 separate commands and one edge of six that ran for 15% of the time, `4cb9b6e4` stored 99% within 56.6 s, and the new code within 0.95 s. That is one run each, on the busy machine.

## Together

`ea22299d` and `6996ada6` ran in turn on an idle machine of 32 cores, each case on 16 of them with six edges. Both have the replicas' runs and their cheaper lane. Every audit passed.

    LISTENERS=250000 SHARDS=6 bench/commands/run.sh -edges 6 -procs 2 -cores '0-1 2 3-10 11-15'
    LISTENERS=200000 SHARDS=12 bench/commands/run.sh -edges 6 -procs 2 -cores '16-17 18 19-26 27-31' -syncs 5ms -stalls 30ms -starved 0.3

| | even, before | after | uneven, before | after |
|---|---|---|---|---|
| half have heard, s after the send | 5.2, 4.7, 3.9 | 3.2, 2.9, 2.6 | 8.3, 9.0, 6.1 | 2.9, 2.9, 3.2 |
| **99% have** | 10.0, 9.0, 7.5 | **7.1, 6.3, 5.1** | 40.9, 35.7, 34.1 | **7.9, 7.7, 7.2** |
| all is stored | 9.5, 8.1, 6.4 | 5.8, 4.9, 3.7 | 40.6, 36.6, 34.9 | 4.2, 4.7, 5.2 |
| 99% have heard, s after their commits | 1.5, 2.8, 1.5 | **4.6, 3.2, 2.9** | 1.5, 2.9, 2.7 | **6.0, 5.6, 4.8** |
| other writes' p99 in the worse group, ms | 114, 165, 175 | 72, 86, 68 | 120, 107, 85 | 94, 103, 83 |
| an urgent command's p99, ms | 403, 361, 329 | 353, 256, 226 | 329, 268, 312 | **367, 405, 334** |
| the edges' processor time in 12 s | 64, 59, 53 | 56, 54, 51 | 43, 40, 47 | 46, 45, 42 |

**What it costs.** A command is stored sooner, and so waits longer after its commit: the queue is three times as deep, and a slow edge's gateways wait for the others to finish their own.
A dead edge's gateways wait up to 3.5 s in a broadcast, where they lost nothing. A listener's `Position` is told `Held` after 120 ms, and not 50.

## The rate

`crowd` in the tests is thirty edges that stand still for up to half of the time, and share one primary. *Busy* is what any load adds to a trip. The figures are means of eight seeds, from before the least rate was lowered.

| the primary serves; busy | the least time, s | before: half of the edges; the last; the worst queue's p99 in ms | after |
|---|---|---|---|
| 125,000 a second; 15 ms | 8 | 8.4; 10.0; 929 | 8.5; 10.1; 503 |
| 250,000; 15 ms | 4 | 4.2; 6.6; 367 | 4.5; 6.0; 293 |
| 500,000; 15 ms | 2 | 2.3; 4.1; 195 | 2.4; 4.5; 178 |
| 500,000; 60 ms | 2 | 4.8; 12.6; 65 | 3.0; 5.7; 126 |

So **the rule itself was not the main trouble**, which was a wrong guess. Load comes some 300 ms after its wake-up, so any rule that grows faster overshoots by more. The new one starts lower and grows more slowly, since each wake-up now brings a command.
Its gain is in the last row. A barrier at an idle primary waits for no disk, and took 3 ms where any trip under load took 40. Permits now show that step, up to 25 ms.

| tried | result |
|---|---|
| A slack of a whole usual trip more | Others waited up to 177 ms in the old model, where 80 is allowed. |
| Cuts in proportion to the queue's growth; none while it shrinks | Shorter queues and a longer time; no difference. |
| Taking a queue for usual once the rate had fallen by a quarter | It took real queues for usual, again and again: mean waits of up to 590 ms. |
| A slack from the permits' usual trip | The first permit may be late, and the waits were as long. |
| Letting 40 ms of replies wait for a full interface, and not 10 | No quicker through `bench/packets/run.sh 50000`, and other writes were slower. One run each. Reverted. |

## On thirty machines

`ordered` ran once with each build, on a set that was quicker than the first.

| | half have heard, s after the send | 99% | 99%, after their commits | other writes' p99 in the worst 10 s, ms |
|---|---|---|---|---|
| 0.7.0 | 4.4 | 9.0 | 3.6 | 217 |
| `4bebfc37` | 3.3 | **6.6** | **4.5** | **283 to 311** |

Both targets are missed, and other writes wait longer than with 0.7.0. The edges were even: nearly all woke 5,000 to 12,000 a second in the first three seconds.
**The rule is now the limit.** Group 0's lane was only 50 to 64% busy. While the parts were stored, the edges' rates together fell from 252,000 to 210,000, and then grew by only a quarter in each second.
They peaked at 644,000 in the sixth second, when most wake-ups were needless. The edges then sent two million datagrams a second and dropped 7,800, which is the likely cause of the other writes' wait.
Storing parts more evenly, and a bound on the needless wake-ups' rate, are the next things to try. Neither was tried.

## What stands in the way

- **The needless wake-ups are only put off.** In a broadcast of over 3 s they take half of the rate again, and the total stays 11 datagrams. Only word from the log, or the short exchange, ends them.
- **Confirmations compete with permits** for group 0, though nobody hears sooner for them. An edge could hold them back for only about 0.8 s before gateways repeat them elsewhere.
- **An edge that rations its replies stays at the least rate,** since a broadcast's replies come in lumps. Through a limited interface, half of 70,000 had heard after 3.1 to 3.4 s and not 8.7, but 99% only after 11 to 12.6 s, against 17.3. Other writes' p99 was then 250 to 810 ms, against 90. The least rate was lowered for that, and not measured again.
- **An edge's time is spread thin.** System calls take 31%, allocation 9%, collecting garbage 7% and expanding keys 5%. Keeping a listener's keys would take 2.6 kB each, so that was left.
- A gateway on TCP without a lead never shows that a wake-up was needless. A slow edge with only such listeners still slows the senders that cannot leave it, such as those by HTTPS.
