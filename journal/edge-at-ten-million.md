# One edge and ten million gateways

## The problem

Edges are most of a cluster's machines. With ten million gateways, nearly every write is its gateway's first at that edge. An edge of four cores then carried about 105,000 writes/s, at 29 µs a write and in 1.1 GiB.

`bench/swarm` measures that: real processes on loopback, five replicas, a key and a ticket for each gateway, payloads of 112 to 400 random bytes, and a tenth of the writes from one gateway in 500. It reads the log back and compares it with the answers.

    go build -o bin/harrowgate ./cmd/harrowgate
    taskset -c 4-31 go run ./bench/swarm -harrowgate "$PWD/bin/harrowgate" -edge-cores 0-3 -workers 10 -length 7s -rate 300000

## Results

These ran on a quiet virtual AMD EPYC of 32 cores, old and new in turn. Every audit passed.

| build | offered | thousand writes/s | µs a write | MiB | p99, ms |
|---|---|---|---|---|---|
| `a20a3037`, before | 300,000 | 100, 121, 107 | 31.0, 25.7, 29.4 | 1,015, 1,171, 1,115 | overloaded |
| `fed1af0f`: no garbage | 300,000 | 199, 187, 187 | 13.8, 14.6, 14.7 | 197, 176, 191 | overloaded |
| | 500,000 | 189, 189, 186 | 14.1, 14.6, 14.6 | 200, 197, 195 | overloaded |
| 0.4.0, in turn with the next | 300,000 | 122, 117, 114 | 25.1, 26.6, 27.4 | 1,178, 1,175, 1,144 | overloaded |
| `877d7eae`: a reader for each socket | 300,000 | 266, 247, 258 | 13.9, 14.9, 14.0 | 319, 338, 308 | overloaded |
| | 400,000 | 309, 264, 264 | 11.6, 13.9, 13.8 | 279, 327, 335 | overloaded |
| 0.4.0, in turn with the next | 300,000 | 102, 99, 102 | 30.7, 31.5, 30.2 | 1,077, 1,084, 1,054 | overloaded |
| **`c8caf94e`, as kept** | 200,000 | 200, 200, 200 | 14.9, 15.1, 15.1 | 225, 223, 235 | 27, 27, 31 |
| | 250,000 | 246, 200, 221 | 14.9, 18.6, 16.7 | 299, 310, 312 | overloaded |
| | 300,000 | 223, 211, 236 | 16.5, 17.4, 15.8 | 296, 319, 309 | overloaded |

**The aim of 300,000 is missed.** The edge carries 2.2 times what 0.4.0 does, and then uses 3.7 of its four cores. These are runs of 7 s, in which only about two million of the gateways write.
Once it is overloaded, it also tells 10 to 39% of the gateways that their writes are held. Each such datagram costs as much as an answer, so the rate falls below its best.
The next things to try are a later *held* at an edge that is behind, and sending without the kernel's UDP path. With stand-ins the kept design carried 301 and 310 thousand writes/s at 11.2 and 11.5 µs; the gap to 15 µs was not traced.

`fed1af0f` and `877d7eae` had the [cipher that was rejected](#keys).

With 40,000 gateways on three edges, the p99 of the 10 s in which the primary was killed was 207 ms in 0.4.0 and 201 at `877d7eae`. For an edge's death it was 344 and 291. That is one run each, and includes all other changes between the two.
In `bench/scenarios/everyday.toml`, also one run each, the edges took 131 and then 93 µs a write. About 55 of those are handshakes (est.).

## Each change

The figures here are from a machine that others were loading heavily, so they are rough. Those with stand-ins had replicas that answer at once, and datagrams that were sealed beforehand.

| change | gain |
|---|---|
| A gateway's records are reused as soon as it has its answers. | With the next row, 32 µs a write became 13 to 14, and 680 MiB became 190. |
| Keys are expanded on the stack. This was [rejected](#keys). | 13.8, 13.2, 12.3 µs became 11.1, 11.5, 11.5, with stand-ins. |
| Each socket has a reader, and one goroutine takes the lock for them. | 168 and 177 thousand writes/s became 201 and 192, with stand-ins, while other programs took about a core. |
| The core asks for a batch's memory without waiting for it. | 11.0, 11.5 µs became 10.3, 10.0, with stand-ins. |
| Credentials are in a table that can be prefetched, and so is more on the way back. | The lock was held for 2.2 to 2.8 µs a write, and then for 1.7 to 2.4, with stand-ins. |
| A standing queue needs no timer for each write, and its heaps hold their keys. | 11.3, 12.2 µs became 10.5, 10.6, with stand-ins and a small grant. |
| A queue starts no copies at an edge that is itself behind. | With the row above, on two cores at 100,000 writes/s: 55% of batches were copied and then none, and the p99 of 872 ms became 70 (one run each). |
| The ids against replays are in tables that can be prefetched. | Not measured alone. They were 0.2 to 0.4 µs of the profile. |
| At 7,500 writes/s, the door reads once for each paced batch, and no wait has a timeout. | 50 µs became 43, in one pair of runs. |
| The clock is read without telling Go's scheduler. | 43 µs became 29 and 31, at that rate. |

### What is kept of a gateway

| option | why not |
|---|---|
| Keep the last 16,384 whole | Each newcomer then clears a kilobyte of cold memory, and busy gateways are pushed out with the rest. |
| Keep nothing | A write that overtakes an earlier one gets `gap`, also within one window, if the first datagram was answered before the others came. A busy gateway would share a cohort with meters. |
| **Keep 32 bytes, in a table of at most 16 MiB** | Chosen. Debts need no place there, since a gateway that owes anything is kept whole until it has paid. |

### Keys

Go's AES-GCM takes 1,280 bytes of heap for a key, and cannot take another key in them. An edge made two such ciphers for each request, and often two more for its reply.
Now it makes one for each, and its cache of 4,096 takes only a ticket that comes twice in a row.

**Rejected: an AES-GCM of our own.** Commit `1283d7e3` has `internal/base/gcm128`, which expands a key on the stack with three short routines in assembly. It sealed a datagram under a new key in 0.48 µs against 1.04, made no garbage, and saved an edge 1.7 to 2.1 µs a write.
It agreed with the standard library at every size. It was removed all the same, since a utility should not have to keep home-made cryptography for twenty years.

### The lock

The plan was a core, a queue and a link for each processor. But replicas pay for each link and batch, and grants, credits and cohorts would all have been divided. And the lock was held for only 2.2 to 2.6 µs a write.
A trace showed the real cost: readers slept at the lock for 3.3 s in every 2, and spent 1.9 s of every 2 waiting for a thread after they had been woken. So the core stays one, and readers no longer wait for it.
That serial part limits one group's share of an edge to about 500,000 writes/s (est.), however many cores the machine has.

## The roofline

| part, with stand-ins and the rejected cipher | µs | can it shrink? |
|---|---|---|
| Sending the reply | 4.1 | Only by going round the kernel. On loopback it includes the delivery. Its profile is flat. |
| Receiving | 0.8 | Likewise. |
| Opening, the two hashes and parsing | 1.6 | By about 0.3. |
| The core, in and out | 2.2 | By about half: it is mostly cache misses. |
| Sealing | 0.5 | Hardly. |
| Links, the scheduler and the collector | 0.8 | |

Segmentation offload would cut the first row to 0.5 µs in this benchmark, whose gateways share 40 ports. Real ones share none, so it was not built.

## Longer runs, and a second cipher

AES-GCM's two expanded keys are a tenth of an edge's time and most of its garbage. ChaCha20-Poly1305 expands none: sealing a request and a reply under new keys took 0.70 and 0.77 µs, against 1.39 and 1.49, on a shared machine.
`d94daa0b` replaces the cipher outright, which shows the most that it could gain. That change was applied to `01957fc3`, and the two alternated on the quiet machine. Every audit passed.

| cipher | offered | measured for | thousand writes/s | µs a write | p99 |
|---|---|---|---|---|---|
| **AES-GCM, as kept** | 300,000 | 25 s | 242, 252, 249 | 15.2, 14.5, 14.6 | overloaded |
| | 260,000 | 20 s | 260, 239, 239 | 12.1, 15.4, 15.3 | 34 ms, then twice overloaded |
| ChaCha20-Poly1305 | 300,000 | 25 s | 269, 278, 257 | 12.6, 12.8, 13.5 | overloaded |

Earlier runs of 7 s, in separate sittings, gave 240, 282 and 258 for AES-GCM at `840c6035`, and 238, 286 and 300 for ChaCha20. The AES-GCM runs beside the latter lost their output.

**It was rejected.** It gains 8%, still misses 300,000, and would be a second cipher for good, of no use to gateways in the field. On separate machines an edge used under one of its eight cores at the target's peak.

The row for 260,000 shows the larger loss. An edge that keeps up takes 12.1 µs a write, which would allow 330,000 writes/s. Once it has fallen behind it takes 15.3, partly for saying *held*, and does not catch up while the load lasts.
Saying *held* later would improve this benchmark, whose gateways wait 500 ms. Real ones would repeat their writes at another edge, so it was not tried.

### The everyday load

At `01957fc3`, `everyday.toml` cost the servers 168, 164 and 163 µs a write, against an aim of 100. The edges took 107, 106 and 105 of that, and the p99 was 127 ms each time.

| part | µs a write | from profiles on a shared machine |
|---|---|---|
| Five replicas | 59 | |
| 120,000 first contacts | about 52 | Of 1.1 ms each, public-key operations take 0.31, the rest of TLS 0.31, and the socket, the ticket and the first write the remainder. |
| Eight edges' writes, reads and timers | about 54 | An edge with 20 writes/s already uses a tenth of a core, for its ticks and the replicas' states. |

Even with writes at 12 µs and handshakes at the cost of their public keys alone, the sum would be 86. Nothing was changed for this load.

## After fewer replies

An edge that is behind now [says *held* less often](fewer-packets.md), and the kernel spreads gateways over its sockets by their tickets. Each pair below alternated on a quiet machine, at 300,000 offered for 15 s. The second machine was slower. Every audit passed.

| build | thousand writes/s | µs a write | % held |
|---|---|---|---|
| `d6833629`, before | 225, 272, 280 | 16.2, 13.6, 13.1 | 32, 16, 10 |
| `62989788`, fewer replies | 256, 258, 271 | 14.1, 14.1, 13.4 | 5, 2, 2 |
| `d6833629` | 207, 213, 213 | 17.6, 17.3, 17.3 | 43, 34, 32 |
| `2df727f4`, and even sockets | 226, 214, 213 | 15.7, 16.4, 16.4 | 13, 17, 19 |

**The rate did not change beyond the noise, and 300,000 is still missed.** So *held* was only about a microsecond of what an edge loses by falling behind. The rest is probably cold memory, since it then has 40,000 writes under way, but that was not measured.
Four cores allow 13.3 µs a write at the aim, and the edge keeps only 3.5 to 3.65 of them busy. A profile of an overloaded edge, on a shared machine, has no large part left that is this project's own:

| part | % |
|---|---|
| The kernel, sending and receiving one datagram each | 41 |
| AES-GCM with two new keys and the ticket, and SHA-256 | 20 |
| The core, in and out | 21 |
| The collector | 7 |
| Parsing, links and the scheduler | 11 |

In `everyday.toml`, a profile of one edge during the first contacts had half its time in `crypto/tls`'s handshake, of which 58% was public-key work. Nothing was changed for that load.

### Priority credentials

The kernel drops what an edge has no time to read, before anybody knows whose it is.

| option | |
|---|---|
| Read everything, and drop after opening the ticket | Not built. It moves the limit, and costs the others their throughput. |
| Another port | Deployed gateways know only one. |
| **A mark in the ticket, and a socket filter that reads it** | Chosen. Tickets are opaque to gateways, so none has to change. The mark takes one of the nonce's twelve random bytes, and anybody can copy it, which gains only a place in that socket. |

## Wrong guesses

- **That the profile showed where a quiet edge's time went.** A quarter was in Go's monitoring thread, which no profile shows. Taking the lock read a clock through a call that wakes that thread. The idle timeouts were blamed first, and removing them changed nothing there.
- **That stand-ins were enough.** With real replicas a queue forms now and then. The edge then did more for each write, fell behind, and kept the queue standing.
- **That garbage was all.** Without it the edge used only 2.7 of its four cores.

## Not changed

- **The TLS door.** In W2 it takes 2.9 µs a write: 43% in the kernel, 20% in cryptography and under a tenth in the core.
- **Handshakes** cost 1.1 to 1.2 ms each, spread over the standard library and the kernel. In a drill of 50 s in which every gateway is new, they take more of the edges' time than the writes do.

## The rules as built

### Gateways without connections

A gateway that uses datagrams has no connection. The edge keeps about 1 kB for it, but only while it awaits an answer, [owes something](../docs/internals/edges.md#throttling), or has a place or a time to keep.
The memory then serves the next gateway, so it follows the writes in flight and not the fleet.

For 30 s more, 32 bytes say how much the gateway usually sends and which request comes next. Those take at most 16 MiB, and the gateways that send least lose them first, which costs a `gap` answer at worst.
Replies go out on one goroutine, and on one more for each 2,048 that wait, so that a burst does not overflow the network interface. They use all processors while some writer has no [patience](../docs/internals/edges.md#how-often).
The ids that keep a datagram from being taken twice take at most about 60 MiB.
