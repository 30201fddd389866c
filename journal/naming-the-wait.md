# Naming the wait

## The problem

[On thirty machines](where-the-time-goes.md#beyond-the-target), an overload took the rate from 1,000,000 writes a second to 300,000, and it stayed there after the load had ended.
These are the sums of the edges' counters in that run, in thousands a second. The load rose every 10 s, and ended at 40 s.

| from | datagrams in | repeats of held ones | refused | writes logged | writes applied |
|---|---|---|---|---|---|
| 8 s | 818 | 56 | 0 | 1,013 | 950 |
| 16 s | 2,026 | 745 | 0 | 1,073 | 785 |
| 24 s | 2,633 | 906 | 696 | 483 | 299 |
| 44 s | 2,695 | 447 | 1,669 | 518 | 306 |

So repeats of held requests filled the interfaces, and refusals then kept them full. `Held` names no time, so the packets for a queue grew with its length.

## A model

`go test ./internal/lab/speedsim -run 'AnOverloadCosts|ThroughputReturns' -v` offers the same four steps to the real cores of gateways, edges and replicas.
The edges' memory and packet rate are in that run's proportions. A full interface stops the streams that share it for 200 ms about twice a second.
**Those stalls are an assumption**, chosen to give the measured depth. Without them the model logged at its full rate, and lost up to two fifths to duplicates.

## The rule

A gateway that must wait long is told how long. The time is the age of the next commands of its cohort, unless the whole queue would take less. It is 0 while the queue stands still, so a failover is as before, and for priority credentials.

- If the edge has the request, `retry_later` with twice that time replaces `Held`. **The request keeps its place**, so its answer comes no later. The protocol already has a waiting client go on accepting answers.
- If the edge is full, the time that it names grows with the same figure, to 30 s.
- At a full interface `retry_later` goes with `Held`: after the answers, and newest first. One that arrives after its gateway's timeout has already cost a repeat.

Gateways need no change. The Go client now also leaves such an answer's time out of its estimate of the round trip.

Each figure is what 10 s carried, against the first 10 s. The load ends after the fourth.

| offered, against capacity | | carried | p99 of steady gateways; of priority ones |
|---|---|---|---|
| 1.1 to 2.1 times, about as on thirty machines | before | 1, 0.99, 0.58, 0.25, 0.11, 0.20 | 7.8 s; 2.1 s |
| | after | 1, 0.99, 1.00, 1.02, 1.02, 1.02 | 0.32 s; 0.39 s |
| 1.7 to 3.2 times | before | 1, 0.43, 0.15, 0.21, 0.15, 0.19, 0.15 | |
| | after | 1, 1.00, 1.03, **0.36, 0.29**, 0.87, 0.98 | |

The first part alone mends the first case. In the second, with the client as it was and another seed, each part counts:

| parts | seconds from the load's end until the rate stays over 0.6 of capacity |
|---|---|
| none | over 90 |
| the first | 50 |
| the first two | 45 |
| the first and the third | 15 |
| all three | 5 |

## With real processes

In a warm drill, 40,000 meters made 81,500 writes in 15 s, on links that lose 1%. Every replica's link was capped at 500 kB/s for 25 s. No interface was full, so this shows the packets and the cost, and no collapse.
There were five runs each, on a busy machine, before priority credentials were left out of the rule. Every audit passed.

| | before | after |
|---|---|---|
| messages for each write | 6.9 to 7.1 | 2.2 to 2.3 |
| meters' p99 | 22.0 to 22.8 s | 22.0 to 23.1 s |
| meters' p99.9 | 24 to 25 s | **33 to 35 s** |
| priority writes' p99, which followed the changes of primary | 1.3 to 4.9 s | 1.3 to 8.4 s |

## The cost

A gateway that is told to wait sends no new writes meanwhile, and then sends them one datagram at a time. In the simulator's seven built-in cases with such queues, where packets cost nothing, the rate in overload fell by 0 to 5%.
The surge's p99 rose by up to 8%, and priority writes' stayed within 3 ms or fell.

If the answer is lost, or the edge dies, its gateway repeats after two to three times the queue's time, and at most 22.5 s. It used to within 5 s. [That has since been mended](bugs/a-lost-answer-was-awaited-for-long.md).

## What remains

- **On separate machines the overload [still collapsed](thirty-machines-again.md#the-overload),** at loads for which the model keeps its full rate.
- At about three times the capacity, one reply to each new request and the answers fill the interfaces, and the rate is low until the load ends. Edges would have to keep their replies below the rate at which the interface drops the replicas' packets, which they do not know.
- The margin is not wide. With 2.5 s in place of 1.5 as the shortest queue that is named, the first case dipped to under a quarter for 5 s, in all of four seeds. With 1.5 s none of them dipped. A new cohort's age understates its wait, so its first gateways still repeat.

## The rules as built

### Short of packets

[Rationing replies](rationing-replies.md) has since replaced the three measures at the end of this section.

A datagram that waits for 50 ms gets two replies: `Held`, and then its answer. So a standing queue doubles an edge's packets. If some are lost or late, their gateways send again, and the queue grows.

A gateway also repeats what is held. So where a cohort's queue takes over 1.5 s, its gateways are told `retry_later` instead, with at most twice that time, and keep their places.
Priority credentials are told no such time. Nor is anybody while the queue has stood still for 1 s, since a new primary may end the stall at any moment.

Once a full interface refuses a reply, all replies wait in one queue, of about 65,536:

| order | replies | kept for |
|---|---|---|
| first | Priority credentials' | 4 s |
| then | Each [cohort](../docs/internals/edges.md#who-first)'s, oldest first. Cohorts take turns, and so do the replies to reads. | 4 s |
| | The answer to a repeat whose first answer is overdue, by 0.5 s more than that cohort waits here | 0.1 s |
| last | `Held`, `retry_later`, and answers to other repeats, newest first | 0.5 s |

Linux reports only what a queue refuses. If `ip -s link` shows a driver dropping packets, put a shaper such as `tc-tbf` before it.

An edge that sends over 4,000 replies a second therefore watches for two signs: the interface refuses or drops over 1% of those replies, or requests have waited for a processor for 50 ms on end.

| measure | when |
|---|---|
| A gateway that has not written there for 30 s is told `Held` after 120 ms. | From either sign, for 3 to 8 s after the last. |
| Within a cohort of rare writers, new datagrams pass those that can no longer be answered within 110 ms. One that has waited 4 s goes first again. | Likewise. It begins with three turns in eight, rises to all while the signs last, and falls by one each second. |
| Each burst of replies is spread over about 20 ms. | For 10 s after a driver has dropped packets. |

Most requests then take one reply, and the rest wait longer than they would in order. [The journal](fewer-packets.md) has the figures.
