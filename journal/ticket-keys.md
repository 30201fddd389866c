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

## While the first group is down

Only the first group had the keys. An edge that restarted meanwhile was silent to datagrams, and the other groups' gateways waited 20 s before they dialled. An independent test, by a model, found that.

| option | against |
|---|---|
| An edge keeps the keys in its own folder | That folder has `ticket_key` too, so one theft would open recorded datagrams. |
| An edge without keys tells gateways to get a ticket | The whole fleet moves to TLS, while a group is down. |
| Every group keeps the first group's locked copy | A replica that missed a revocation would bring the stolen keys back. |
| **Every group keeps a spare that is locked for its own epoch** | Chosen, and the only one built. |

Every group already counted an epoch, which rises when it applies an edge's revocation. A spare's key is derived from that epoch, so an older spare does not open. The other groups still see no seed.
An edge that sees such a rise while the first group is down drops its keys. Before, they would have stayed in use until that group returned.

**One step rests on time.** Epochs of different groups cannot be compared, so an edge cannot be sure that the first group has applied the same revocation. It locks a new spare only after it has heard that group for 30 s since the rise,
or for 2 s if it has just started. Stolen keys would return only if the first group ran for that long without the revocation, and then went down. They would end when it came back. Changing `ticket_key`, as the remedy for a theft says, ends them in any case.

The tests are `TestTicketsOutlastARestartOfEveryEdgeWhileTheFirstGroupIsDown` and `TestRevokingAnEdgeEndsTicketsWhileTheFirstGroupIsDown` in `test`, and `internal/edge/datagrams/keyring_test.go`.

## A seed's life

The nonce's last byte marks a priority credential, so that Linux can give its datagrams a socket of their own.

| a seed | |
|---|---|
| is drawn | by the first group's primary, at random, a day before its day of sealing tickets |
| is passed on | four times a second on every link to that group, in both directions. So it outlasts any restart that one replica or edge outlasts. |
| is stored | by each replica of every group, in `tickets.locked` beside its data folder. Edges lock that copy with a key made from their `ticket_key`, which replicas lack. It is never in the log or a checkpoint. |
| is dropped | five days after its day began, when its tickets end |
| is replaced | with all the others, when a certificate of any edge is revoked, unless `remove-edge` does it without `--stolen`. An edge takes that from more than half of the serving replicas in its reach, so one replica cannot prevent it. |

## The rules as built

### Seeds

- Group 0's primary draws a seed a day ahead. The seed is dropped five days after its day began.
- Every replica stores the seeds in `tickets.locked`, beside its data folder, encrypted by the edges. So tickets [outlast a power cut](first-contacts.md#tickets-through-a-power-cut) to every node. Seeds are never in the log or a checkpoint.
- Revoking any edge's certificate replaces all seeds, unless `remove-edge` does it without `--stolen`. No single replica can prevent that. After new seeds or a new `ticket_key`, each gateway gets the hint and makes one handshake.
- A seed from format 4 is itself the key. Its tickets last for five days after the upgrade, or until a replica of group 0 is replaced.
