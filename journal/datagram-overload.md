# Datagrams past an edge's capacity

## The problem

A million gateways joined 16 edge machines in 40 s. The handshakes took the edges past their capacity, and the fleet never came back:
500,000 writes/s were offered and 90,000 acknowledged, at 18.8 messages a write. Each edge dropped 40,000 datagrams a second at its
socket, after its kernel had paid for them.

TCP had been the client's congestion control, and datagrams had only a back-off. Four things made the load grow with the loss:

- A timeout repeated the whole window, and each new write went at once. A datagram behind a lost one can only be answered `gap`.
- One lucky answer reset the back-off, and a gateway with a backlog then sent at the pace of its round trip.
- Four timeouts started a handshake, which costs an edge as much as ten to twenty writes.
- A slow handshake was given up after 10 s, or after 600 ms without a greeting, and begun again elsewhere.

## A model

`go test ./internal/gateway -run OverloadedEdges -v` runs the real client core on a fake clock. An edge pays for every packet, even one that it drops,
in proportions estimated from that run. It is 55% busy, is slowed for 30 s, and then has its speed again. The figures are the share of the offered
writes that finished meanwhile, and the time to catch up.

| client | edges half as fast | a quarter as fast |
|---|---|---|
| the edges' capacity, at one datagram for each write | 93% | 46% |
| as it was | 7%; not within a minute | 1%; not within a minute |
| a miss halves the window; at one datagram, writes wait and share it; few dials while any datagram passes | 62%; 10 s | 25%; 29 s |
| and after *n* misses, *n* - 1 steps of back-off outlast the answer | 80%; 4 s | 37%; 16 s |
| the same with 2*n* steps | 79%; 5 s | 35%; 13 s |
| **the same with *n* - 1, at most three** | 77%; 5 s | 33%; 16 s |

The client as it was had 1,200 gateways, and the others 450. The limit of three keeps one long outage from making the next several losses cost 3 s each.
A single loss changes no timer, so the p99 at 2% loss stayed at 255 ms. On links that lose a quarter of all exchanges it went from 8.9 round trips to 9.2.

## With real packets

`nft` let 700 packets a second through to the edges for 20 s, while 2,000 gateways offered 1,000 writes/s. A firewall drops packets for nothing, so
this shows the client's side alone. One run each, on a busy machine.

| | before | after |
|---|---|---|
| writes/s in the last 10 s of it | about 600 | 700 to 900 |
| repeats | 35,400 | 24,100 |
| dials beyond each gateway's first | 4,050 | 2,320 |

## When the primary is the limit

With larger edges the same fleet collapsed again. Edges answered `retry_later` 97 million times, and each answer reset the client's back-off, since it
was an answer. The client then repeated its whole window within a second or so, and a window that is let in only in part wastes the primary's time.
In `-run RefusedGatewaysSendLittle` the primary can do half of what is offered for a minute, and then twice it:

| client | writes finished; 50% is the most | datagrams, against the usual | recovery; 30 s is the least |
|---|---|---|---|
| as it was | 25% | 4.3 | 47 s, and a handshake for each gateway |
| a refusal shrinks the window to one datagram, and its wait outlasts an answer | 35% | 0.6 | over two minutes |
| **and the window stays so until that wait has gone** | 50% | 0.4 | 34 s |

The second row was a surprise. One answer reopened the window, and a datagram that arrives without the one before it is wasted.

A drill agreed. 16,000 gateways offered 16,000 writes/s of 460 bytes to one edge, whose links to the replicas were capped at about half that for 35 s.
One run each, side by side on one machine:

| | before | after |
|---|---|---|
| writes/s under the cap | 7,000, falling to under 1,000 | 6,000 to 7,000 throughout |
| `retry_later` answers | 471,000 | 36,000 |
| dials beyond each gateway's first | 15,900 | 3,600 |

## What remains

Overload that comes at once still costs a handshake for two gateways in five. Their first four misses come before they have learnt that
the way is lossy, and look just like a firewall. Waiting longer would slow every real fallback. Instead the edge puts handshakes behind
the traffic that it already has, and skips those whose client has gone.

## Wrong guesses

- **A back-off is congestion control.** With waits that grow by half and start again at each answer, the fleet settles only when about two thirds of its datagrams are lost.
- **The first model showed no collapse.** Its streams were never dropped, so every gateway escaped to TLS at the same overloaded edge.
- **A fleet that stayed on TLS had to be the client's fault.** In an earlier run the load machines had run out of UDP ports.
