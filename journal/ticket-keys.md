# Ticket keys that no replica knows

## The problem

Replicas drew the ticket keys and passed them to the edges, so a stolen replica could make a ticket for any gateway. `replace` therefore ended every ticket.
Each gateway's next write then took six round trips, and ten million handshakes cost three core-hours, mostly at the next quarter hour. A failed disk should not cause that.

## Options

None but the last was built, and none has a cost for each write to compare.

| option | against |
|---|---|
| `replace` ends tickets only with `--stolen` | The default is unsafe, and a disk that is sent for repair has left the building too. |
| Derive each day's key from the edges' `ticket_key` alone | One old edge folder would open every datagram ever recorded. |
| Edges draw the keys, and replicas carry only locked copies | Every edge draws its own, and replicas cannot merge or expire what they cannot read. It needs a new exchange beside the one that an upgrade still uses. |
| **Replicas go on drawing, and edges mix `ticket_key` into each key** | A thief with a replica and any edge's folder has the keys for up to six days. Changing `ticket_key` now ends all tickets, but that is done only after an edge's theft, which ends them anyway. |

## The upgrade

Tickets from format 4 are sealed with the bare seed, and ending them at the switch would be the same storm. So the log notes the switch, and edges open bare tickets for five more days.
Replacing a replica in those days ends the bare ones at once, since that replica could make them. Tickets that were renewed since the switch go on.

An edge could have inferred that from the list of revocations, with no new state. But a `move` of years ago looks the same there, and would have ended all tickets at the switch. So the replicas say it.
