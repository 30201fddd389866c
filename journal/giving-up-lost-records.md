# Giving up what the archive has lost

## The problem

A lost object stopped every reader at it for good. A reader with a cursor of its own could skip it, but a sink, a Kafka group, an MQTT session and a gateway could not. Nor could the primary copy stray records past it, so the archive ceased to shrink. [Both remedies in the manual](bugs/remedy-for-a-lost-object-lost-more.md) deleted intact records.

## The decision

The loss is logged once, in format 8. [The page on the archive](../docs/internals/archive.md#giving-up) says what the state keeps.

| option | outcome |
|---|---|
| Give each kind of reader a cursor | Kafka and MQTT have no place for one, and the floor would still be held. |
| Release the lost records, topic by topic | That needs the volume's index, which may be lost too. A topic's releases are also a prefix of its records, so the older intact ones would go. |
| Have the ledger forget the span, as a salvage does | Every reader behind it would be told at once, before it had the intact records, and so would every idle gateway. |
| Keep a lost volume in the list, with a mark | Each reader of the list would have had to know the mark. With a gap, backups, claims and reading ahead needed no change. |
| **A gap in the list, and a hole beside the discards** | Taken. A place's acceptance, positions and Kafka's groups already handle a loss in the middle of the log. |

A write is a record only by its verdict, which a later entry carries. So the hole begins at the first write whose verdict was lost. With writes of 60 KiB, one changed byte cost at most five readings.

Nothing is given up on one machine's word. The listing and a request must agree, no replica may be able to read the span, and most must say so. A store that is gone can say nothing, so the operator names it.

## What the simulator found

Its theme `giving-up` gives up random entries, and the oracle takes just their records for discarded.

- Edges went on serving given-up records from their memory, in a few of about 600 seeds. Those records were right, but readers of one queue were told different things. A feed's floor now passes the holes, as it does the discards.
- A retained MQTT message outlasts its given-up record, since the state has a copy. That is right, and the oracle was changed.
- The theme leaves splits out. Both sides' oracles share the older records, and each group gives them up by itself. A test with real processes has a split.

After that, 985 seeds in five mixes of themes had no other failure.

## What remains

- Nobody knows the lost records' topics. A reader is spared only if the ledger shows that its prefix had none there, and is otherwise told that it may have missed some.
- If the copy of some kept records is lost, all that it stood for is given up, though the floor may have yet to pass the originals of the last few.
