# Quiet links

## The problem

Every replica sent every edge its state, and a count of copies, every 20 ms. Links number edges times replicas times groups, so the idle traffic grows with all three.
Sixteen groups of three and 24 edges sent 88,000 TCP segments a second without a write. At 300 edges and 250 replicas that would be about 20,000 a second at each replica (est.).

## The rule

A link gets a state every 20 ms for 200 ms after any news, and otherwise every 100 ms. Everything but the clock is news, the commit number and the count of copies included.
So the two rules that rely on prompt states are untouched, also at edges of 0.6.0: a backup that is 100 ms behind gets no reads, and a copy that is not counted within 100 ms is late.
A change of role still leaves at once, so a failover takes what it did. A replica that does not serve, has no primary or is short of slots is never quiet. The tests of paths keep their own period.

| option | |
|---|---|
| Every 200 ms | It removes more, but an edge takes a replica for silent after 500 ms. One lost packet and a short pause would use that up. |
| Quiet at once after news | TCP replaces a lost packet within a round trip only if another follows it. Otherwise it waits 200 ms. |
| The commit number is no news on a backup | It would spare busy links too, but edges of 0.6.0 would take every backup for lagging, and send all reads to the primary. |
| Credits are compared as they are | The primary's links never fell quiet: slots that do not divide evenly go round the edges. Numbers above one now count as equal. |

## Measured

`harrowgate up --groups 4 --replicas 3 --edges 12`, idle in a network namespace of its own, with `OutSegs` of `/proc/net/snmp` read over three periods of 3 s.

| | TCP segments a second |
|---|---|
| 0.6.0 | 13,482, 13,610, 13,665 |
| with the tests of paths, before this rule | 15,210, 15,361, 15,323 |
| **with it** | 9,222, 9,786, 9,411 |

The aim was to remove 55% at 16 groups and 24 edges. That size was not run, and **31% here misses it.** What is left is beats between replicas, pings with their tests and keys, and the ten states.
Sending a state with each answer to a ping would save about a fifth more (est.). Links under load are as busy as before.

## What it showed

Fewer frames shift every later random draw of the simulator, and [an earlier attempt](quiet-nodes.md#what-failed) was withdrawn because stories then failed.
This time one of them, `TestDipsOfAllLinksInAShortageDoNotKeepChangingThePrimary`, was run with 40 seeds. It failed for three with the rule, and for three others without it. The fault lay in the story, and was mended there.

## Planted bugs

Two stories in `sim/quiet_test.go` watch an idle group's links. They catch a link that says nothing without news, one for which the commit number is no news, and one that is never quiet.
