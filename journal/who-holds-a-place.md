# Who holds a replica's place

## The problem

Tests by a model got a removed spare a vote, and had a revoked replica mislead nodes that had just started. A place was an address and a date. A successor often has the same address, and a spare signs its own date.

Every node of 0.7.0 must keep working beside the fix, and `replace` must work with no primary.

## Options

| option | verdict |
|---|---|
| Fresh ports for every successor | Rejected. `replace` must keep the ports. |
| A new logged command for each change of holder, in format 8 | Not built. It protects nothing until the switch, and a replacement in an outage has no log to write to. The log already has the holder's name in its seats, and each turn's end in its revocations. |
| Have each command revoke the spare that it displaces | Rejected. Six paths end a seat, some with no primary, and those of 0.7.0 never would. |
| The primary revokes every former holder that it finds in its log | Chosen. It also covers spares that 0.7.0 removed. `heal remove` commits the same itself, so that it is in force when the command returns. |
| Compare the revocation with the spare's signed date | Rejected. A clock that was ahead would let it escape, and a spare's name is never used again. |
| Every edge keeps `revoked.bin` | Rejected as the fix. An edge that was down during the revocation still lacks it. |
| An edge believes a book only beside a majority | Chosen. |
| Refuse a second process before its book is read | Rejected. A replacement on another host would be refused for good while the old machine answers. |

## As built

A residence carries its holder's name, which 0.7.0 passes over. A book without it gets it from the log or from the holder, and until then goes by the address as before.

`pki.Identity.IsRevokedIn` looks at the spare's name, so the peers', operators' and followers' ports and the messages between groups all do. Edges check it when they dial, and with each state. Commands check it against their folder, and against what the replicas say.

A free spare has no log. Each primary's call brings it the revocations of nodes. It uses those only to refuse callers, and its seat does not inherit them. So a stolen spare that has yet to be removed can tie another up, but cannot get a false revocation into a log that way.

## What is left

A replica that was down during a revocation believes the revoked machine until it reaches a peer that knows. A replica cannot wait for a majority as an edge does: in a group of three, it and the revoked machine are one.

No rule can end that. Take two runs in which that replica returns and reaches only one peer. In the first, that peer was revoked meanwhile. In the second it was not, and the third replica has failed, so the two must serve. The returning replica has the same files and gets the same messages in both. An edge could bring it the revocation, but then a stolen edge could revoke replicas. The same two runs exist for an edge that missed a resize, with the old replicas in the peer's place. `TestAReplicaThatMissedARevocationDoesNotBelieveTheRevokedMachine` is expected to fail.
