# One round trip for every write

## The problem

`harrowgate drill uneven` has no faults and little load, and its p99 was about three times its links'. Two causes added up.

| | simulated p99, ms | on processes, ms |
|---|---|---|
| the links alone | | 115 |
| before | 319 | 336, 360, 332 |
| with pieces | 121 | 147 |
| and the first write in one round trip | 121 | 123; on a quiet machine 121, 121, 121 |

The simulated column is `harrowgate-speedsim -scale 1`, whose gateways have all run before. The other is from a shared machine, where six more runs of the last row gave 123 to 133 ms, and a seventh 410. The cause of that one was not found; its seed gave 126 to 133 when it was run again.

## Large writes

A write that did not fit a datagram waited for a handshake, and so did those behind it.

| option | |
|---|---|
| Keep a connection for gateways that sometimes write much | A socket for most of the fleet, which datagrams were made to avoid. |
| Let IP fragment | Many carriers drop fragments, and the edge's kernel would hold them for strangers. |
| One seal over several datagrams | The edge would hold bytes that it cannot yet authenticate. |
| **Pieces that are each an ordinary sealed request** | The rules against replay and reflection apply unchanged. Each costs a ticket's bytes. |

The parts are even, so that the last to arrive can pay for the answer alone, whichever it is. Credit is not summed over pieces, since their source addresses may differ.

There is no selective repeat. The edge could name the missing pieces after 50 ms, which is only about 30 ms sooner than the timeout. Where pieces are lost often or leave slowly, TCP is better,
so a second miss sends large writes by stream for five minutes. A healthy window grew from 4 datagrams to 16, or the small writes behind a large one would have waited for it. After a loss it is as small as it was.

## "A busy gateway's writes wait for each other"

That was the guess for the 40% that uneven rates added, and it was wrong. In the simulator of speed uneven rates cost nothing: 120 ms with and without. On processes the worst window was the first.
The cause was the *quiet* gateways. Their first write falls due long after they connect, and a client with no saved commit number registered once without it.

| option | |
|---|---|
| Ride on the greeting's number | An edge's number can be older than the last sessions of the client before, and the write then ends as unknown. |
| Register at once on connecting | A client that never writes would hold off, or take over from, one that does. |
| **Ping once, 1.5 s after the greeting** | An edge that is in touch has heard of those sessions by then. |

A first write within those 1.5 s, or over a minute later, still takes two round trips.

## What remains

Busy gateways do wait for each other when slots are so scarce that a yielded session lasts little longer than a round trip. A new registration must then wait for the writes in flight. Simulated p99 in ms,
beside 6,000 gateways that write every 2 s:

| slots | 2 writes/s | 10 writes/s | 40 writes/s |
|---|---|---|---|
| 1,600 | 120 | 121 | 132 |
| 400 | 121 | 122 | 166 |
| 100 | 183 | 209 | 202 |

The first row has the default table's ratio to a fleet of about 300,000. Asking for a lease after such a wait was not built: leases would gather until half the slots had one, and shorten everybody else's stay.
