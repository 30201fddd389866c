# What an MQTT subscription's position counts for

A position was a prefix and a commit number, and a subscription used the prefix before its first wildcard. Two scripts on real processes showed what that did, with no fault at all:

- A subscriber to `meters/+/energy` had three unread records of `meters/7/voltage` deleted.
- A gateway that had once subscribed to `prices/+`, and now read `prices/#`, stopped the publisher after about 1,000 of 3,000 records, all of which it had acknowledged.

## The filter

| option | why it was or was not chosen |
|---|---|
| The broker takes the filter from the session | A gateway's session may be in another group than its positions, and a clean session stores no subscriptions. |
| **The edge sends the filter with each operation** | Chosen. A position of format 4 gets its filter at its next use: see [below](#positions-that-040-made). |
| The sweep matches a topic against each filter of its prefixes | A fleet can have a filter for each gateway under one prefix, and the sweep visits every topic. |
| **The sweep follows the topic's levels through a map of the filters' stems** | Chosen. It costs the levels of the filters that could match. A test compares it with matching every filter. |

A filter without a wildcard needs this too: `meters/7/energy` is a prefix of `meters/7/energy2`.

A gateway's hold had ended only where all the waiting gateways had a position on the same prefix. With filters, gateways on `all/+` and on `all/valves` would have held `all/valves` for good.
They are now grouped by the set of scopes that they have, and up to 64 such groups are compared exactly.

## The end of a gateway's subscription

| option | why it was or was not chosen |
|---|---|
| Delete the position at UNSUBSCRIBE | The hold keeps the commands, but from the oldest record, so the next subscription would repeat commands that had run. That [was a bug before](bugs/mqtt-unsubscribe-forgets-acks.md). And a clean session sends no UNSUBSCRIBE. |
| Stop counting it at UNSUBSCRIBE | The hold counts as having read nothing. In a fleet that polls a shared prefix, some gateway is always unsubscribed, so nothing would ever be released. |
| Raise it with any wider position of the gateway | A logger on `commands/7/#` would take the commands of a valve program that connects later. |
| For each topic, count only the gateway's furthest position | Exact, but after a change of firmware the sweep would pass over a whole fleet's dead positions at each visit. |
| **The sweep retires it once it is in the way, and another position of the gateway is ahead on that topic** | Chosen. Each is passed over once. It keeps its number, so using it again neither repeats nor skips, and the hold keeps its other topics. |

None of the rejected options was built.

## Positions that 0.4.0 made

The first design left them alone until their next use. That was wrong: a subscriber that never returned went on releasing records that it had passed over.

| option | why it was or was not chosen |
|---|---|
| It counts as having read nothing | It would hold the oldest part of the log from a high number, and a full disk lets in only readers whose number is low. |
| Take the filter from the session | A gateway's session may be in another group. |
| **Take the filter from the name where that shows it. Any other position holds what follows it, and counts as no reader.** | Chosen. Another reader of the same topics still releases them. A full disk logs the open that brings the filter. |

## A gap that no message has told of

A position once stayed before such a gap, so that the next connection would meet it again. The records behind it could fill the disk, and then no message could come to tell of it: all writes stopped.
The first fix let the position pass on a full disk, which lost the notice if the connection ended. Now the advance carries one bit, "a notice is owed", which the position keeps and the next open returns.
It needs no waiting, so the limit of 4,096 records remains only in format 4.

## What the simulator found

Its subscriber now moves among five overlapping filters, and is sometimes issued a hold. The first 600 seeds gave five stops on a full disk, and the next 300 gave four.

- Changes of subscriptions ran one after another, behind a message that was waiting for room. So the SUBSCRIBE whose reading would have made room never began, and after eight the edge stopped reading PUBACKs. A change now begins when it arrives.
- For the same reason an UNSUBSCRIBE could not delete the session's position that filled the disk. The connection now deletes it first.
- The first rule retired a position only once the other had caught up. But a full disk logs an advance only of the position that holds the log. Being ahead is now enough.
- CONNECTs that a later one had overtaken were logged, and used up the allowance that a full disk gives the reader that holds it. They are now refused without the log.
