# Fair queues, from the socket to the log

## The problem

While part of the fleet uploaded a backlog, priority commands waited 0.9-2.5 s and light gateways 2.3-6.8 s. There was one queue, first in
first out: 64 MiB at each edge, 12 MiB on each link and 32 MiB in the primary's pipeline. Ordering any one of them does nothing while the next is long.

## The design

Everything after the edge is kept short, so that the queue forms where it can be ordered by gateway.

| where | rule |
|---|---|
| an edge's sockets | Ready connections are read by class. |
| an edge's core | What exceeds a credential's allowance waits in a fair queue by bytes. |
| the link | Only a window of bulk is unanswered. Urgent batches pass those that are unsent. |
| the primary | Batches enter the pipeline by class, within a window. |

Both windows follow delay (`internal/base/window`): they grow while a trip takes little more than an empty pipeline's, and shrink otherwise.
A fixed size cannot suit both a capped link and loopback. Rate limits for each credential were not built: they need a setting, and waste an idle cluster.

A backlog that waits a second is repeated by its client. At first 70% of what was logged meanwhile were such repeats (`3987672`), and later
[writes of sessions that had yielded](edge-overload.md#the-primary).

## The floor is a queue

Whatever is in the pipeline is in front of a priority command. A floor of 2 MiB was good for throughput on fast machines, and is 200 ms on a cluster
that carries 10 MB/s. `backlog --scale 0.1` with every replica capped to 32 MB/s; p99 in ms before the surge and in its first 10 s, one run each, on a shared machine:

| the primary's window for bulk | commands | light gateways |
|---|---|---|
| floor 512 KiB, slack 8 ms | 184, 249 | 174, 194 |
| floor 2 MiB, slack 16 ms (`3516c38`) | 182, 360 | 174, 307 |
| **floor 128 KiB, slack 20 ms** (`6fbaac2`) | 180, 266 | 172, 194 |

Light traffic keeps the large floor, so that a new primary takes at once all that waited for it. A command's p99 grows by twice the added delay,
because these gateways have one write in flight, and the unlucky one waits for the one before it.

## A short pipeline sent more copies

With the cap at 16 MB/s the cluster then carried only 8,000 writes/s. We suspected repeats, and they were 1%. The primary chooses between four copies of
an entry, two and one by the entry's size and by the bytes uncommitted, and a short pipeline on a slow network reaches neither threshold. So it sent
four copies when it could least afford them. It now also sends one copy when a backlog waits and entries queue on their way (`bd7cf4e`). At 24 MB/s,
side by side, that gave 40,000-60,000 writes/s against 21,000-30,000.

## What clients are promised

Cutting a repeat down to its new writes gave an answer with fewer replies than any request had. The independent promise check caught that: clients of the
first release were promised a reply for every write. Only those that speak `harrowgate/2` now get such answers.

## What was logged in vain

With those rules `backlog` carried 85-93% of its peak, and commands' p99 rose by 21-42%. About 5% of what was logged were repeats, which we had put down to repeats that
cross their answers. Counting the replies by transport and by edge, every two seconds, showed two other causes.

- **A window that moved was queued twice.** A gateway with a backlog dials, and it sent its window again as soon as the stream was up, while an edge still had the datagrams in its queue.
  A timeout on the stream could then move it back. Now a window that an edge holds is drained first, and a large one stays on its stream (`278a7ff`).
- **Edges took turns to starve.** The primary kept one queue of bulk batches, so each edge's window followed the other's delay. For seconds at a time one carried ten times as much.
  Now the primary serves the edges in turn, by bytes (`d818fd2`).

| one run each, on slow disks | logged in vain | thousand writes/s at one edge of two, over 30 s of backlog |
|---|---|---|
| windows are drained first | 1.6% | 11 to 29 |
| and `Held` is said at once to what joins a long queue | 2.0% | 10 to 31 |
| and edges take equal turns | 0.9% | 17 to 25 |

`Held` can come just after the client's timeout, so saying it at once looked like a cure for needless moves. It changed nothing here or in a herd, and was dropped.

## Slack against rate

A priority write waits for whatever is in the pipeline, so the windows' slack is its delay. On capped links, one run each:

| slack at the primary and at an edge, ms | commands' p99 before and in the surge, ms | thousand writes/s in the best 5 s |
|---|---|---|
| 20 and 30 | 178, 270 | 63 |
| 10 and 30 | 178, 233 | 53 |
| **10 and 15** | 178, 217 | 56 |
| 5 and 12 | 193, 207 | 47 |

No setting has both the wait and the rate. On such links one entry takes about 4 ms a hop, so 10 ms is hardly more than an empty pipeline. On slow disks the shorter slack cost no rate.
Separate machines had [gained from more slack](spreading-entries.md) at 600,000 writes/s. So the slack is halved only for 10 s after a priority write (`eb20993`), and a cluster with no commands pays nothing.

## Before and after

`backlog --scale 0.1`, cut to a surge of 10 s, and with 2,000 command gateways for a steadier p99. An event slows all five replicas, so that the surge is two to three times what they carry.
`17e65ef` and `eb20993` ran in turn on ten cores of a busy machine. Every audit passed. A latency is the p99 in ms of the worst window; before the surge, commands had 170-193 and light gateways 121-145.

| | commands | light gateways | logged in vain | thousand writes/s: mean of 25 s (best 5 s) |
|---|---|---|---|---|
| disks of 13 MB/s, before | 248, 240, 240 | 170, 166, 182 | 5.9%, 4.8%, 5.3% | 39.8 (42.2), 39.7 (41.8), 40.0 (42.0) |
| **after** | 227, 223, 223 | 156, 158, 156 | 1.2%, 0.6%, 0.6% | 40.8 (43.2), 41.2 (42.8), 40.4 (42.8) |
| links of 24 MB/s, before | 256, 291, 260 | 190, 260, 205 | 2.8%, 3.8%, 3.0% | 52.4 (63.4), 51.4 (63.0), 51.5 (59.6) |
| **after** | 229, 223, 221 | 168, 166, 170 | 0.8%, 0.9%, 0.8% | 51.6 (57.4), 51.4 (56.6), 51.6 (57.8) |

Three of the last round's runs were made again, because another drill had shared their cores. The mean includes the surge's first two seconds, in which the windows grow. On capped links it also includes the backlog's end.
Commands are now 28-35% above normal, from 28-71%. The target is 25%. [Separate machines](at-full-scale.md#backlogs-vanishing-clients-and-a-crowded-table-again) gave 21-27%.

[Herds](herds.md) needed a rule of their own.

## The rules as built

### Who first

What the grant has no room for waits in one queue. Nothing needs to be configured.

Credentials that write alike form a **cohort**. A difference in any one of these puts two credentials into different cohorts:

| trait | classes |
|---|---|
| Fleet | The common words in the credential's name and the write's topic. A word is common for 16 s after it has been in 64 of 2,048 requests. So `acme/elm-street/7/energy` is of the fleet "acme, energy", and `acme/elm-street/7/alarm` is not. A plain number is no word. |
| Usual rate | Up to 8 KiB in 16 s, and a further class for each four times as much |
| Payload | Under 100 bytes, under 1,000, or more |
| Burst, at the lowest rate and under 1,000 bytes | One write unanswered, up to four, or more |
| Priority | Priority credentials are divided only by fleet and rate. |

| level | shares |
|---|---|
| among cohorts | In proportion to what each has sent in about the last 16 s, or [has lately been sending without a wait](bugs/steady-gateways-wait-beside-a-surge.md#the-fix), with an equal part besides. A priority cohort has as much again as all usually send. Time in which a cohort is kept waiting does not count, so a surge earns no right. |
| among a cohort's credentials | Equal, by bytes. Requests of about the same size go in the order of their arrival. |

On both levels, whoever asks for less than its share goes ahead of all who ask for more. So steady telemetry does not wait for meters that report together, and neither do steady meters for others of their fleet that upload a backlog.
A gateway that writes once a day needs no history for that, since a surge sets itself apart by its own words, sizes or bursts.
A gateway that is like the surge in every trait waits with it. A busy one that is new to an edge starts at the lowest rate.

A request never overtakes an earlier one of its credential. The rest of a window follows its registration without a wait of its own, for 100 ms and 8 KiB. A connection with over 128 KiB in the queue is left unread for a while.
When the edge's own processors are the limit, TLS connections of priority credentials are read first, and those with over 8 KiB unanswered last, with an eighth of the reading kept for them. On Linux, priority credentials' datagrams have a socket and a reader of their own, so they are not lost when the other sockets overflow.

The metrics are `harrowgate_edge_backlog_bytes` and `harrowgate_edge_backlogs` for the queue, and `harrowgate_edge_bulk_window_bytes` for the grant.
