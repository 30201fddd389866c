# Transports

## The problem

With TLS alone, one slow edge machine of 18 made the fleet's p99 26 s, and 2% of real loss turned 124 ms into 730. A write depended on
one connection to one edge. Any request may be sent again by any way, so three designs were built and compared:

1. **TLS**, with a second edge dialled when a ping is late ([choosing edges](choosing-edges.md)).
2. **Sealed datagrams**, with a ticket that any edge can open ([the format](../docs/datagrams.md)).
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

## The choice

Datagrams, with TLS as the fallback. QUIC missed the quarter by a factor of three on a lost edge, and by more on memory. Its trial is commit
`6e218d1`, and has been removed.
