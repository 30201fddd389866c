# Repeats in overload

## The problem

Two runs suggested that throughput collapses past saturation.

- After the surge of `failover`, on separate machines, the primary took in 302 MB/s from the edges and logged about 50.
  The run ended with 2.2 million writes pending.
- An overloaded `steady` on one machine [stored fewer records than at `3dac03f`](against-peers.md#the-whole-fleet).

## The first was a full disk

We guessed at a congestion collapse, in which late answers cause repeats that make answers later. The averages fitted that, but
the seconds did not. Acknowledgements ran 0, 0, 0, 0, 283, 404, 0, 0 thousand, and the primary's log showed its 6 GiB budget full for
about four fifths of the time from 108 s on. A reader that had fallen behind most likely pinned the log; which one was not traced.

So the waste did not cause the low rate. It was real all the same, and it used the network that consumers need to free the disk.

1. **A full primary went on giving credits**, since the table had free slots. An edge took each refusal for a race lost to another edge,
   and sent the registration again with its writes, up to nine times for each of the client's attempts.
2. **Every live session repeated its window** to the primary about once a second.

| option | why not, or why |
|---|---|
| The edge refuses every write while the disk is full | A repeat of a write that ran would not get its reply. |
| Longer retry times | They delay recovery by as much as they save, and leave the ninefold loop. |
| **No credits while full** | Registrations wait in the edge's queue, in order. The primary sees one probe each, without writes. |
| **The edge repeats the primary's refusal** | Only for the same writes and later ones, on the same connection, while the disk stays full, and for 10 s at most. So a copy that ran by another way is still answered. |

To measure it, run this against `harrowgate up --edges 3 --sessions 6554 --disk-budget 256MiB`. The disk is full after 12 s.

```toml
duration = 50
warmup = 5
table_cap = 6554
[[group]]
name = "meters"
count = 30000
start = [0, 4]
interval = 0.5
depth = 16
rtt = [0.04, 0.12]
[[consumer]]
name = "slow"
speed = 100
```

| one run each, on loopback | MB/s into the replicas' link ports, from 18 to 38 s (`ss -ti`) |
|---|---|
| `394db17` | 814 |
| both rules | 0.27 |

Only about 400 sessions were live, so this mostly shows the first rule. The run on separate machines had 58,000.

## The second was only partly explained

Reading the admission path found two faults.

1. **The queue kept every version of a growing window.** A waiting gateway repeats writes 1-2, then 1-3, and so on. None is a mere
   retry, so the edge kept up to 32 and logged them all. Now a copy replaces those that it includes.
2. **A grant without replies left the slot idle.** When an edge has had to queue a registration without its writes, a client that was
   not pausing waited for its backed-off timeout before sending them. Now it sends them at once.

`taskset -c 0-14 harrowgate drill steady`, one run each, from 40 to 62 s:

| | thousand writes/s | duplicates logged for 100 writes | waiting at the edges at the end, MB |
|---|---|---|---|
| `3dac03f` | 95 | 68 | 138 |
| before these two changes | 81 | 75 | 214 |
| after | 86 | 50 | 108 |

The second fault needs a full queue. With the queue's room for writes cut to 1 MiB, in one pair of simultaneous runs on 16 cores each,
the old client had 79 thousand writes/s from 62 to 98 s. One that repeats at once had 95, and 96 in two other runs.

Whether that closes the gap is **not shown**. On an otherwise idle 32-core machine, in turn:

| `timeout -s INT 76 harrowgate drill steady` | million records after 72 s | thousand a second from 45 to 72 s |
|---|---|---|
| `3dac03f` | 6.3, 6.5, 8.4 | 110, 118, 148 |
| `93a3ccf` | 5.8, 6.3, 6.5 | 91, 103, 96 |

The totals overlap, and the later rates do not. On a faster machine both commits carried the full 150,000 a second.

Outside overload the changes should do nothing. In turn on one machine, whose host was busy in the first round:

| | W1, thousand writes/s | W3 p99, ms | `failover --scale 0.3`, worst window's p99, ms |
|---|---|---|---|
| `f11af73` | 235, 252, 274 | 12.8, 9.3, 9.2 | 129, 126, 127 |
| `c116a7f` | 161, 230, 276 | 22.8, 10.2, 8.7 | 125, 126, 125 |

## Wrong guesses

The rest are runs on 20 cores, in millions of records after 63 s. One commit varies by more than any of these changes.

| | |
|---|---|
| `3dac03f` | 6.9, 5.7 |
| `93a3ccf` | 6.3, 6.7 |
| without the link's rest | 6.4, 6.4 |
| without the cap on garbage, the edge's raw system calls and the replica's sends in place | 6.6, 7.0 |

The last row did cut the edges' mean wait for an answer, from 78-98 ms to 53-54, and is the place to look next. So is the drill:
its shards now check every frame that they send, and took 3-5% more processor time in these runs.

We suspected storms of handshakes from the 2 s dial timeout, but under 3% of the connections were resumed in any run. We also tried starting a client's turn
only when its writes are answered, since a grant without replies halves a slow link's turn. Throughput was the same (96 thousand a
second with and without), so that was not kept.

Many of the remaining duplicates probably cross their answer on the way. An edge cannot tell those from repeats whose answer was lost.

## The rules as built

### Order and retries

A write that overtook an earlier one is held until that one arrives, for at most 50 ms (10 ms over HTTPS).
Then it goes on, and its `gap` answer makes the client send the rest again.

A repeat of a write that is still in flight on the same connection, or by datagram, is dropped, because the first copy's answer
serves it. So is a repeat of a queued write that was answered in the last 500 ms, since that answer is on its way. A repeat that adds new writes is cut down to those, and a
repeat on a new connection gets the answer in place of the first copy, if that has not left the edge. Waiting writes are dropped once their session is known to be over. So a slow primary is not sent
its load twice over: compare `harrowgate_edge_writes_logged_total` with `harrowgate_edge_writes_applied_total`. A queued registration that is repeated with more writes
replaces its earlier copies from that binary connection.

While the cluster's disk is full, the edge itself answers `retry_later` to a repeat of writes that the primary has refused
on that binary connection. It asks the primary again after 10 s, or as soon as there is room.
