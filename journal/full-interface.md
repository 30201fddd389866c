# Which replies a full interface should carry

## The problem

In `bench/packets`, gateways offer 24,800 writes a second for 3 s, the primary loses power, and the edges may send 28,000 datagrams a second. The alarms' p99 was about 4 s, against 0.23 s with no limit on packets.
Sending refused replies [newest first](pacing-commands.md#replies-at-a-full-interface) had not been shown to help.

## Where the time went

Counters of both edges, for each 250 ms of one run:

| | at the failover | 1 s later | 2 s later | 3 s later |
|---|---|---|---|---|
| writes applied | 5,700 | 6,100 | 6,700 | 2,100 |
| repeats that were logged and answered too | 300 | 2,800 | 6,100 | 5,700 |
| `Held` | 2,400 | 2,800 | 1,700 | 4,200 |
| replies that waited | 1,900 | 12,000 | 35,000 | 61,000 |

The interface took 7,000 in that time. So the cluster kept up, and the alarms waited for their answers to leave. The interface carried the three kinds alike, and about half were of no use.
A buried answer made its gateway repeat, and that buried another. First answers alone always fitted.

## The options

The model is `speedsim` with `narrowInterface`, which runs the edges' and gateways' own code in seconds, without noise. It has two edges and the load above, at a quarter of the size. Each cell has the p99 of the alarms, and of the steady meters beside them, in s.

| replies that wait | 28,000 a second | 25,500 | 21,000 | 14,000 |
|---|---|---|---|---|
| are lost, as in 0.6.0 | 0.98; 1.1 | 1.2; 2.7 | 7.2; 5.2 | over 9; over 9 |
| go newest first | 0.99; 1.1 | 1.3; 2.5 | 6.9; 5.1 | over 8; over 8 |
| first answers in order, and `Held` and answers to repeats last | 0.24; 0.20 | 0.25; 0.23 | 1.4; 0.88 | 4.0; 3.2 |
| **the same, and cohorts take turns** | 0.24; 0.17 | 0.27; 0.18 | 1.4; 0.22 | 7.4; 0.25 |

So the order was the wrong question. Oldest first had failed only because it answered every repeat too. Newest first is removed.
In the last row a herd pays for its own excess, and nobody else does.

- **`Held` before the answers to repeats, or after:** no better than one line for both.
- **First answers newest first,** with repeats last: 3.0 s where order gave 0.25.
- **An overdue repeat in its cohort's line.** In a long overload first answers are dropped, and each of a gateway's repeats then waited 4 s and was sent: 23 s at 18,000 a second for 10 s. In a line of their own, for 0.1 s, they gave 9.0 s, against 15.6 for newest first.
- **A dropped reply uses its line's turn.** Without that, the same case gave 16 s in three seeds. We found this by accident, and did not trace why.
- **Keeping first answers for 20 s:** 24 s in that case.
- **A bug on the way:** replies that were refused again lost their cohorts' turns, and a small cohort could starve for seconds.

With real processes, six variants ran at once on five cores each, on a machine of 32 whose host withheld up to five of them. These builds had no turns for cohorts.

| the alarms' p99, in s, in five rounds | at 28,000 a second | at 21,000, in two |
|---|---|---|
| lost | 6.5, 6.0, 5.1, 7.0, 7.7 | 9.6, 11.3 |
| newest first | 2.7, 4.4, 3.6, 2.9, 4.0 | 8.4, 8.5 |
| first answers in order | 0.89, 0.46, 4.3, 1.4, 3.9 | 3.7, 2.5 |

In the third and fifth rounds the host withheld the most, and the load itself ran late. So with real processes newest first did gain, by about 3 s.

The final code and `4cdfc409` then alternated on an idle machine of 32 cores, two runs at a time on 16 cores each. Every audit passed.

| six runs each | the alarms' p99, in s | the meters' |
|---|---|---|
| newest first | 1.02, 1.04, 1.08, 1.15, 1.16, 1.29 | 0.25 to 0.49 |
| **as kept** | 0.26, 0.30, 0.30, 0.31, 0.48, 0.50 | 0.17 to 0.21 |

So most of the earlier 4 s came from six runs that shared too few processors.

## What stands in the way

All of this needs an interface that refuses. A driver that drops packets tells the edge nothing about which, so there an answer to a repeat may be the only one.
The edge does not estimate such an interface's rate. The queue was not measured on separate machines.
