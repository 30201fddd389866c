# A gateway that does not come back

The rule: once the cluster serves, a reachable gateway writes, and hears its commands, within seconds.

## A back-off that outlived its outage

With the edges started 20 s before the replicas, a gateway's datagrams met an edge without ticket keys, which is silent. It then dialled, was refused after the handshake,
and waited 30 s and then 60 s before the next dial. That wait assumed that datagrams would bring the news of the recovery, but they brought only a hint, which did not end it.

| option | |
|---|---|
| Cap the wait at 5 s | By arithmetic about 35 handshakes a gateway in two minutes, where the rule had been written to allow 6. Not built. |
| Let a hint end the wait | Enough for a gateway whose datagrams get through. Kept, for edges of 0.2.0. |
| Refuse before the handshake | The edge does not yet know the role, and an operator would lose the reason. Not built. |
| **Keep the connection, and greet it when the cluster is back** | No handshake at the recovery at all, on any transport and for listeners too. |

A client may be waiting at the one edge that stays cut off, so it still tries others, at waits that grow fourfold to a minute. It does so with a single address too, which may be a balancer's.
`TestGatewaysWriteWithinSecondsOfTheClustersReturn` has every gateway writing within 7 s of outages of 20 s and 5 minutes.

## What the simulator's bound found

The simulator allowed 120 s for everything to finish. It now also fails if a gateway has neither an outcome nor a refusal for 10 s while the cluster takes writes. Its first 5,000 seeds found three more such waits:

| wait | cause | now |
|---|---|---|
| until 10 s after the ticket was got | A hint may be forged, so a new ticket was trusted against it. | A hint and a timeout together replace the ticket. |
| up to 15 s | The client's own pause after many refusals. | Half that. `TestRefusedGatewaysSendLittle` still has 0.51 times the usual datagrams. |
| 12 s | The first measured round trip had waited out an outage, and replaced a good guess. | It counts for at most four timeouts. |

The first version of the bound also counted waiting for a slot, which P5 allows, and failed about one seed in 300 for that. A refusal now starts the time anew.

## A listener at a frozen edge

A listener exchanges 469 bytes in each keep-alive, counting IPv6 headers and acknowledgements. It had to notice a frozen edge within 20 s, for at most 9 MB a month.

| option | MB a month | |
|---|---|---|
| As it was, 3 minutes | 7.2 | Up to 185 s. |
| A keep-alive of 15 s | 86 | Arithmetic. |
| The smallest heartbeat from the edge, every 15 s | 30 | Arithmetic. |
| A word from the edge that takes the gateway's writes | 7.2 | Nothing for a device that only listens. |
| **A second connection that waits at another edge for the same record** | 8.3 | `TestAnIdleListenerCostsUnderNineMegabytesAMonth`. About 5 s, and at most 13 s just after another command. |

The lookout asks every 25 minutes, and the edge's TCP keep-alives hold its place in a NAT. With a keep-alive of 3 minutes the sum would be 9.4, so the default is now 3.5.
The price is a second socket at the edges for each listener, and a second copy of at most one record in 8 s. If the lookout's edge has frozen unnoticed too, the keep-alive is the bound again.

## Names and narrow paths

Go's dialer moves to a name's next address only when TCP fails, and a frozen edge still accepts TCP. So the client races whole handshakes. Datagrams had one address for each process, kept for
six hours. Each client now has its own, moves on at a miss, and has the name looked up again then.

A path that silently drops packets over 1,280 bytes stalls TCP for good, unless the host probes for that, which Linux does not do by default. A small segment size in the SYN covers both directions.
Gateways always ask for it, and so does the edge's HTTPS port. The binary port does not, since consumers on a network with large frames would pay for it: they ask for it after two silent connections.

## Tags and unfinished lines

`LastAppliedTag` went ahead of the queue so that it could not be starved, and so missed the outbox's own writes. It now waits for them, and each question draws a new nonce.

No rule can tell a finished file without a last line end from one that is still being written: a buffered writer may leave half a line for hours. So `--resume` leaves that line, and fails, since
it promises success only with every line stored. The end of a pipe is its writer's own word, and is still taken as the end of a line.
