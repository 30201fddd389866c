# Transports

## The problem

With TLS alone, one slow edge machine of 18 made the fleet's p99 26 s, and 2% of real loss turned 124 ms into 730. A write depended on
one connection to one edge. Any request may be sent again by any way, so three designs were built and compared:

1. **TLS**, with a second edge dialled when a ping is late ([choosing edges](choosing-edges.md)).
2. **Sealed datagrams**, with a ticket that any edge can open ([the format](../docs/reference/datagrams.md)).
3. **QUIC**, from `quic-go` 0.67: one stream on each connection, resumed sessions, and the same choice of edges as 1.

The rule, set beforehand: prefer the library if it comes within a quarter on the tail, on an edge's cost and on bytes.

## The tail

Virtual machines whose network is tunnelled through their own cores. The network itself delays and loses packets: 80 ms between the
gateways and the edges, and no emulated link. 12,000 gateways write 256 bytes every 2 s to five edge machines. The three designs ran at the
same time on the same machines, each with its own cluster, so they met the same faults. p99 in ms of the worst 10 s, in three runs.
Every run's audit passed.

| | TLS | datagrams | QUIC |
|---|---|---|---|
| nothing wrong | 102, 102, 114 | 101, 102, 110 | 101, 104, 115 |
| 2% of packets lost each way | 418, 418, 418 | 270, 270, 274 | 274, 270, 266 |
| the same, p99.9 | 713, 705, 713 | 532, 532, 541 | 713, 942, 958 |
| one edge of five with 1 s of delay and 5% loss | 934, 926, 926 | 270, 270, 274 | 934, 827, 819 |
| one edge of five dead | 1,008, 1,040, 1,114 | 279, 291, 279 | 1,868, 4,260, 852 |

QUIC repairs a loss as quickly as datagrams do, and both beat TCP's least timeout of 200 ms. But a connection lives at one edge, so
leaving it costs two timeouts and a handshake, as on TLS. QUIC's two worst figures include a queue of dials in the drill, which
formed only in its runs, and a trial that was not tuned. Its best, 852 ms, is the fair one.

## An edge's cost

The same network. One edge machine of 4 cores, 15,000 gateways, 15,000 writes/s, one run each.

| | TLS | datagrams | QUIC |
|---|---|---|---|
| the process's CPU for a write | 21 µs | 37 µs | 60 µs |
| the whole machine busy, its tunnel included | 38% | 37% | 76% |
| packets for a write | 3.0 | 2.0 | 1.9, with several writes in some |
| IP bytes for a write, both ways | 576 | 610 | 509, likewise |
| resident memory added, for each gateway | 17.9 KiB, and a socket | 7.0 KiB | 113 KiB |
| p99 while 600 gateways a second join | 174 ms | 170 ms | 17 s |

Datagrams are not cheaper for each write at this rate: they carry a ticket, and the edge opens it every time. Their cost falls with
load, as batches grow. The same machine carried 80,000 gateways and 40,000 writes/s at a p99 of 111 ms, with 20 µs a write and 48% busy.
Offered 80,000 writes/s, with 2,000 new gateways a second, it saturated at 85,000 to 99,000 writes/s while it caught up.

With those 80,000 gateways its live heap was 154 MiB, or 2.0 KiB each, and its resident memory grew by 3.8 KiB each, the collector's allowance
included. The ids kept against replay took 29 bytes each, since Go pads a set of integers. As byte arrays they take half, and one more gateway
now adds 1.3 KiB to the live heap (`go test ./internal/edge/datagrams -run MemoryForEachGateway -v`). So the target of 2 KiB is met as live memory and missed as
resident memory. Meeting that too would mean forgetting a gateway between its writes, and with it its throttle and its order. We did not build that.

## A metered link

One 8-byte reading every five minutes through `publish --outbox`, with a name of 12 bytes and a topic of 17. `nft` counted IPv4 packets in both
directions, in a network namespace. Two intervals each, which agreed.

| | packets | bytes |
|---|---|---|
| datagrams | 2 | 426 |
| TLS alone, with a ping every 30 s | 30 | 2,580 |
| UDP blocked, so TLS with probes | 31 | 2,764 |

The first contact, with its reading, takes 5,403 bytes. A ticket is renewed about every three days, which adds about 6 bytes to a reading.
IPv6 headers would add 40, and pass the target of 450.

## UDP blocked

`steady` with 1,000 gateways on one machine, and an `nft` rule that drops datagrams to the edges. p99 in ms of each 10 s, one run each.

| | 20-30 s | 30-40 s | 40-50 s | 50-60 s | 60-70 s |
|---|---|---|---|---|---|
| the first release, on TLS | 180 | 124 | 123 | 162 | 156 |
| blocked from the start | 182 | 124 | 122 | 164 | 150 |
| blocked at 31 s | 184 | 1,933 | 129 | 164 | 154 |

A new gateway stays on its first connection until a datagram has come back, so a firewall costs it nothing. Midway, each pays once for four timeouts and a handshake.

## The choice

Datagrams, with TLS as the fallback. QUIC missed the quarter by a factor of three on a lost edge, and by more on memory. Its trial is commit
`6e218d1`, and has been removed.

What datagrams cost us is what TCP had given for nothing: [congestion control](datagram-overload.md), and a protocol of our own that needed [a review](datagram-review.md).

## Smaller choices

| question | chosen | why |
|---|---|---|
| The time in a request, after the wall clock jumps ahead | Count on the monotonic clock | A postdated request could be withheld. A gateway that was suspended pays one more round trip. |
| A reply that corrects the time or the mark | Repeat at once, but once for each timeout | Without the limit, a balancer that sprays packets made an endless loop. |

## Wrong guesses

- **Datagrams would save an edge most of its CPU.** An echo server had suggested that. But once sessions yield, a write on TLS is three packets and not five,
  and at a moderate rate it is the cheaper of the two. The gain is in the tail, the memory and the idle bytes.
- **QUIC would lose on a lossy link.** At p99 it tied.
- **The first count of bytes was of the transports.** It was 1,600 a write or more for all three, since the audit reads the log through the same ports. The table of costs comes from runs in which it had an edge of its own.
