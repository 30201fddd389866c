# Records that are held for a gateway, and records that are discarded

The waivers described here were the rule up to format 4. From format 5, [a reader's cursor](one-cursor.md) says which losses it has accepted.

## A command that an auditor released

A record was released once every named position over it had passed it. A gateway that had never connected had no position, so an
auditor of `commands/` released its commands. `TestACommandWaitsForItsGatewayWhoeverElseReadsIt` showed the loss on a 16 MiB budget.

The cluster has to know who a record is meant for, and only the authority's folder knows: certificates are issued without the cluster.

| option | |
|---|---|
| The edge reports a certificate's prefixes when it first sees it | Too late for a gateway that has never connected. |
| A wider position releases nothing | Billing on `meters/` has the same shape as an auditor on `commands/`. |
| Guess from the positions of other gateways | Wrong for the first gateway, and for any fleet with another pattern. |
| `credential issue` makes a position | It cannot while the cluster is stopped, nor for credentials that exist. The gateway chooses its position's name. |
| **Tell the cluster of the register** | Built. |

The cluster stores how much of the register it has been told of, as a size and a hash. So any command can find out what is missing, a salvaged
or restored cluster is told again, and a second copy of the folder is noticed. Each gateway's newest certificate wins, so pieces may be late or repeated.
`credential issue` tells at once, every other command that reaches the cluster tells afterwards, and a primary that runs inside the folder tells by itself.

On separate machines, a gateway that is issued while the cluster is out of reach is not held for until the next such command. At first `issue` only warned of that, and a test as a user then lost a command.
No cluster can know of a certificate that it was never told of, so the only sound rule is to refuse. Refusing always would break every script that issues a fleet between `init` and the first start.
So `issue` refuses once a command from the folder has found the cluster running, unless it is given `--offline`.
That guess lost commands in five ways, and [has been removed](bugs/commands-were-not-held.md).

A hold is a count for each prefix, not a position. A prefix that 300,000 gateways share then costs the sweep one lookup.
The price is that a gateway which may follow a prefix, and never keeps a position on it, holds it until a limit, a revocation or a new certificate.

## A gateway that waited for its confirmations

`examples/valve` sent each confirmation through its outbox, and waited for the answer before it took the next command. That failed in two ways, each now a test.
On a full disk the cluster stored two priority commands, and the gateway carried out one. After every disk was restored, its next confirmation ended as
unknown: the gateway exited, and `LastTag` told the next run that the confirmation had been sent.

| option | |
|---|---|
| Give every device a priority credential | The fleet's reports would use up the room that is kept for commands. |
| Queue in the outbox, and do not wait | A confirmation that ends as unknown has later ones behind it, so the last tag cannot say whether it was stored. |
| **Save reports with the valves, and send them one at a time in the background** | Built. With one in flight, `LastAppliedTag` settles an unknown outcome. It costs 80 lines, and a new session at each start that has something to report. |

At first it took every report at or below the last tag for stored. A credential that had once used a higher tag then moved valves and never confirmed.
Refusing to start on a tag above its own would have stopped the valves too, and missed a foreign tag below a later command. So only the exact tag of a report
that may have been sent counts. What is left is a foreign tag that equals the first report's number, with a reboot before that report is sent.

## Discarded records

The reported case was kept records that returned when their topic was written again. One line mends that. But the log's own records returned as well, with
offsets that the new topic used again, so a discard is now remembered until the floor has passed it, and readers pass over its records.

A reader of the discarded prefix is told `truncated`, at the first such record and not before. A named consumer of a wider prefix goes on and is told
*released*, since an operator discards junk in order that such a consumer can.

### A discarded command that ran

Only replicas hid the records. An edge kept them in its feed's memory for ten seconds, and a backup that had yet to apply the discard served them too.
With a live reader on the prefix, `TestNoReadThatBeginsAfterADiscardHasItsRecords` got the record through Go, named or not, HTTPS and MQTT. The simulator's
oracle checked only reads made at a replica, by that replica's own commit number, and excused every edge.

| option | |
|---|---|
| A discard restarts every feed | Each listener of the edge then needs a scan, for a prefix that is not its own. |
| The feed carries the discarded prefixes | The edge would need the replicas' rules for who is truncated and who is excused. |
| **The feed's floor covers discards, and the edge forgets what lies below it** | Built. It needs no new field, and live readers are past those records. It covers expired records too. |
| The discard waits for every backup and edge | One that is cut off would hold it up for ever. |
| A barrier before every answer | It adds a commit to each live reader's lag. |
| **A connection's first records wait for its barrier, and come from a source that has reached it** | Built. The barrier was sent already, for "caught up". |

[The reference](../docs/reference/reading.md#discarding) names the windows that are left. One is the price of not slowing live readers, and one that of reading without a quorum.
`go run ./internal/lab/sim/planted discard:` plants each of the five parts.

## A simpler rule for `truncated`

We looked for one rule in place of silences, waivers, *onward* and the edge's bookmarks. Each candidate was checked on paper against the cases in
`test/remade_test.go`, and none was built.

| rule | fails because |
|---|---|
| Never stop a reader below the floor; say *released* | A program that ignores the flag, as every HTTPS caller may, loses records silently. |
| Serve a reader that stands exactly on a kept record, and stop any other | A sleeper whose last record happens to be a kept one is served past its loss. |
| A read is *onward* if it starts where an open has just said; no waivers | A reader that opens at one edge and reads at another is stopped, though it has missed nothing. |
| The reader carries the highest released number that it was told of | It is the simplest correct rule, but the documented clients and HTTPS callers carry no such number. |
| Drop the silences, and err towards `truncated` | They move the floor, which is in the digest. Replicas of 0.2.0 would disagree during an upgrade, and so would a replay of their logs. |

So the rule stays. The silences can go when format 2 need no longer be applied, and the waivers when every reader carries such a number.

## What hiding a discard costs

A connection's first records wait for a barrier, so that they come from a source which knows of every discard. The exception is an edge that has had no primary for half a second.
An independent check found the case between: with most disks stalled the primary still leads, no barrier passes, and a new reader got nothing in 8 of 10 tries. Before, it had its records within 80 ms.
The unit test of reading without a quorum had been changed so that its primary stepped down, which hid this. A second test now covers the primary that stays.

We kept the wait, and the changelog says so: no write succeeds in that state either, and readers that are connected go on. Not built: after half a second, use the last commit number that the edge has heard in place of the barrier's.
That would serve those readers, but would trust a primary that may have been deposed.
