# Eviction: why the client table does not evict the oldest

## The problem

Exactly-once needs an entry for each client, and replicated state must be bounded. So every such table has
to answer two questions: who leaves when it is full, and what happens when they come back with a retry.

Our fleet is 300,000 gateways, each writing every 2 s, on 65,536 slots. All of them are active.

## What other tables do

This is from the project's survey of their sources and documents. None was run for this entry.

| table | who leaves | a client that comes back |
|---|---|---|
| VR Revisited | nobody: the table is unbounded | |
| TigerBeetle (VSR), 64 entries | the oldest last commit, found by a scan, when a registration commits | gets a terminal error |
| Iggy (VSR), 8,192 entries | the same; later versions refuse newcomers instead | registered again, and its retry ran twice |
| Raft thesis, LogCabin | whoever is idle for an hour of logged time | gets an error, and crashes |
| dragonboat (Raft), 4,096 entries | the least recently used, at apply | is rejected, and expected to crash |
| Kafka, Ratis, JetStream | whatever is old by a local clock | is treated as new, so its retry runs twice |

The VSR tables evict by capacity and the Raft thesis by time. All assume that eviction is rare, so that
failing the evicted client is acceptable.

## Why neither fits

The first two figures are arithmetic.

- **Evict the oldest.** At 150,000 writes/s, 65,536 slots turn over in 0.44 s. Every gateway loses its
  session between writes, and one whose reply is lost has usually lost it before the retry. Eviction would
  be the normal case, with a write in doubt.
- **Lease and refuse.** The first 65,536 gateways never fall idle. The other 78% never get in.
- **A scan for the victim** is 65,536 steps a registration, and registration is our hot path.

## What ours does

1. **Only a lapsed lease allows eviction**, on log time, decided at apply. This is LogCabin's clock.
2. **Eviction is lazy.** A lapsed session stays until a registration needs its slot, one for one. Leases that
   end together cause no burst of work, and a quiet gateway in a roomy table keeps its replies.
3. **Turnover is voluntary.** From half full, holders are told to close when they have their replies. A
   client that closes has nothing in doubt.
4. **An ended session leaves a receipt**, so a gateway that was evicted with writes in doubt learns which
   ran, and resends only the others. Where the receipt is gone, a horizon says so, and the answer is "unknown".
5. **A registration carries `since`**, so a late copy is recognised without remembering its nonce.

## Cost

`go test ./internal/replica/broker -run '^$' -bench Churn -benchtime 1x -v` makes 10,000,000 registrations, each with
a write, over 3,000,000 credentials. Nobody closes, so each one evicts a session, leaves a receipt and drops a
credential. Three runs, on one core of an AMD EPYC machine that was heavily shared (load average near 90 on
32 cores). Times are for the last 2,000,000.

| slots | ns a registration and write | table + receipts, MiB | heap at 4M / 10M, MiB | checkpoint at 4M / 10M, MiB |
|---|---|---|---|---|
| 1,000 | 909, 806, 940 | 0.2 + 272.3 | 285 / 286 | 55.1 / 55.1 |
| 65,536 | 918, 1,136, 1,015 | 16.8 + 272.3 | 302 / 302 | 59.4 / 59.5 |
| 1,048,576 | 1,153, 1,065, 1,104 | 272.3 + 272.3 | 558 / 558 | 124.8 / 126.0 |

A table a thousand times larger costs about a quarter more, from cache misses. Checkpoints grow slightly as
commit numbers need longer varints.

### In real replicas

`peers churn` in `bench/peers` makes the same registrations through five replica processes, speaking to the primary
as an edge does, and checks each answer. The machine was shared. This is the primary at `2b5f196`, in one run each:

| slots | resident MiB after 1, 2, 4, 6 and 10 million | checkpoint file MiB after 4, 6 and 10 million | thousand a second in the last million |
|---|---|---|---|
| 1,000 | 412, 483, 489, 489, 489 | 55.2, 55.2, 55.2 | 372, and as many refused: an entry's registrations outnumber the slots |
| 65,536 | 389, 486, 487, 489, 489 | 58.3, 59.7, 59.7 | 841 |
| 1,048,576 | 379, 652, 751, 753, 755 | 120.9, 127.3, 127.3 | 711 |

Three more runs at the default cap ended at 501, 503 and 505 MiB, with checkpoints of 59.6-59.7 MiB. Before
[garbage was capped](memory-in-overload.md), memory levelled off at 728 MiB.

## Details that took thought

- **Counting lapsed sessions.** Admission needs free plus lapsed slots after every entry. A cursor over the
  activity list counts them, but a million can lapse at once, so it moves at most 4,096 an entry. The count
  can therefore lag. It feeds credits and the pressure flag, never a verdict.
- **A credential is remembered when its session ends,** not when it starts. The live session's own number
  guards rule 2 until then, so a registration only reads the large store.
- **Room for priority credentials** is kept only once one has appeared. Otherwise a cluster without any
  could never use its last slots.
- **Replies.** Sixteen inline would make a slot four times larger, and most sessions end after one request.
  The latest reply is inline, and the rest are in a ring that is handed out at the second request.
- The property test found the table and its plain model disagreeing once: after both limits were lowered
  together, they dropped sessions and receipts in different orders. Both answers were safe. Receipts now go
  first in both.

## A wrong guess: constant time was not fast

The first version applied about 1,000,000 commit numbers a second, where several million were expected. The
profile put four fifths of the time on single loads: about ten dependent cache misses a visit, across the
index, the record, its list neighbours and the topic. Go has no prefetch instruction, but plain loads in a
loop without branches overlap just as well. Apply now makes them for 192 commit numbers at a time (3b2454e).

`go test ./internal/replica/broker -run '^$' -bench Apply`, 300,000 gateways, answers encoded, the two builds
alternately on the same shared machine, in millions of commit numbers a second:

| topics, writes a visit | before | after |
|---|---|---|
| 1,000, 1 | 1.03, 1.33, 1.67 | 2.00, 2.59, 2.64 |
| 100,000, 1 | 0.80, 0.94, 1.13 | 2.14, 2.50, 2.65 |
| 100,000, 16 | 1.16, 1.21, 1.25 | 2.87, 3.42, 3.57 |

150,000 visits a second need 0.45 million. Huge pages for the table were not tried.

## The rules as built

### Leases and receipts

Every operation on the table takes constant time, but for two. While priority credentials lease part of their reserve, an ordinary registration passes over that many priority leases that have run out, and replaces the next lease once it has run out too. And the first receipts to be dropped pass over protected ones.

The order of receipts by use is kept only while the store is seven eighths full, since it costs each write several cache misses. Credentials that have not been used since then go in the order in which they came.
