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

## Where it stands

`backlog --scale 0.1`, with an event that slows all five replicas, so that the surge is two to three times what they carry. Each ran on 8 cores of a
32-core machine that ran only these. Three runs at `e9ded69`. A latency is the p99 in ms before the surge, and then in the worse of its two windows.
Every audit passed, and no view changed.

| | commands | light gateways | writes/s in the surge, as a share of the run's best 5 s |
|---|---|---|---|
| `slow_disk`, 13 MB/s | 184 to 237, 192 to 239, 190 to 229 | 176 to 167, 178 to 174, 178 to 165 | 85%, 91%, 93% of 44,000 |
| `cap`, 24 MB/s | 184 to 260, 182 to 258, 178 to 249 | 174 to 231, 172 to 212, 172 to 194 | 91%, 93%, 93% of about 64,000 |
| `slow_disk`, 13 MB/s, with uploads of 256 KiB | 200 to 239, 198 to 239, 192 to 231 | 184 to 174, 182 to 169, 180 to 172 | |
| `herd --scale 0.1`, `slow_disk` at 20 MB/s | 161 to 1,916, 155 to 942, 159 to 1,409 | 124 to 3,637, 122 to 2,719, 123 to 3,047 | |

While the backlog drained, commands reached 266 ms on slow disks and 278 on capped links. p99 was normal in the backlog's last second, and within 2 s of a herd's end.
The runs with large uploads were cut off before their backlog had drained.

Commands miss their target of 25% by a little on slow disks, and by more on thin links. The pipeline is allowed 20 ms of queue, and their p99 counts that twice.
Less slack would cost the backlog's rate, which is already under its 95%. About 5% of what is logged is still repeats.

In a herd, light gateways wait with everybody else: each of the herd's first writes is within its allowance, so the edge sees a crowd, and serves it in order.
Ordering a crowd by each gateway's queued bytes should let them pass, and was not tried. Why commands waited too was not traced; the drill ran 116-152 ms late there.
