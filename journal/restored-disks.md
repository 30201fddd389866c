# Telling one history from another

The skips described here remain. What the cluster inferred from them has been replaced: see [Going back in time is a command](going-back-in-time.md).

## The problem

Put every replica back to an old snapshot, as a backup team would, and the cluster starts as if after a power cut.
It then gave out the lost commit numbers again. A test with 100 lost and 300 new records showed three harms:

- A consumer at position 118 went on with the 104th new record, and exited 0.
- A write that had been acknowledged was run again under its old `since`, and answered `applied`.
- An edge that had followed a later view took the restored primary for a deposed one, and held every write for ever.

A fourth turned up while writing the test: a gateway whose session was in the snapshot is answered `gap` for ever, since
the session awaits a request that the gateway has long finished.

No replica can know that its disk is old. What all such cases share is a cold start, so the remedy has to apply to every cold start,
and cost nothing after an ordinary power cut.

## Options

| option | why not, or why |
|---|---|
| A new cluster id at each cold start | Every power cut would refuse every position, and end every write in flight as unknown. |
| A history id beside each position and `since` | It protects only programs that are changed to carry it. `--after 1200`, an HTTPS `since`, a session number and every installed client are bare numbers. Outboxes would need a new format. |
| Skip numbers only when an edge or a client shows a higher one | The evidence may come after the numbers have been used again. |
| **Skip numbers at every cold start** | Chosen. A number then names its own history, so nothing new is carried, and a cursor needs only a number for each group. |

The price is that commit numbers jump after a power cut, and that a number which a person works out, such as half the head, may be refused. The promise check
reads from "the newest record less 50", as any tool might, so the last 65,536 numbers of a skip are accepted. A lost history would have had to end 32 ms before the restore to reach them.

## How far to skip

The rule below has since been replaced by [numbers that belong to a date](bugs/commit-numbers-reused-or-lowered.md), and remains as the least that is skipped.

A salvage skips a random stretch. That keeps two histories apart, but a second restore may then lie *below* the first, and every client
keeps the highest number that it has seen. So a cold start skips 2,048 numbers for each millisecond since the log's last entry, which is more than
a group can use. Each history then lies above all that came before it in real time, however often disks go back, and the
numbers stay below 2^53 for 139 years. The opening entry carries the clock that was used. Without that, two cold starts
of an idle cluster would skip the same interval twice, and a later restore would land below them.

If the clock is behind the log, the skip is random and large. Order may then fail, so the rest does not rely on it: an edge believes
a working quorum that stays behind it for a second, and a client takes `invalid` for its `since` as a lost history.

The skip is part of the entry that opens the view. A separate entry would need a rule for a primary that dies between the two.

## What had to change in reading

- Replicas refuse a skipped position, not edges. An edge's links for reads are separate from the one that tells it the state, so it could hear of a skip after it had served a read across it.
- A consumer that is far behind cuts the log into stretches at arbitrary numbers, and so does an edge. The first design would have left such a reader at a skipped number, and then refused it. A stretch that ends in a skip is therefore refused, which installed clients already answer by reading on without a bound.
- An edge's feed starts anew after a skip, or it would serve the positions within it from memory.
- A consumer that goes by its name returns to the named position. Going on from the last shared number would repeat less, but is wrong after two restores from different snapshots: the reader may never have seen the second snapshot's last records.

## What it cannot tell

- A snapshot whose last entries were never committed, because it was taken during a failover. Those few numbers belong to both histories. The resume point now [lies before them](bugs/snapshot-pause-reused-commit-numbers.md).
- Snapshots from before format 3. They skip nothing.
- A clock at the restore that is slow by most of the snapshot's age, and yet ahead of the log.
- A write whose `since` and session are older than the snapshot, and which ran only in the lost history. Its repeat runs, once, in the history that remains.

## The rules as built

### Two histories

| rule | what it prevents |
|---|---|
| The opening entry of a cold start [skips commit numbers](../docs/reference/reading.md#after-a-restore-or-a-salvage). | A number that means two records. |
| Its view is no lower than the date in milliseconds. | An abandoned log that looks newer, and wins the next cold start. |
| A replica trims only by the floor of its own synced state, or of a checkpoint that has proved to be of this history. | Deleting records that only another history, or a replica that is further on, has released. |
| A replica stops, and leaves its folder as it is, if the primary's log or a peer's checkpoint contradicts an entry that is committed here. | Overwriting the only copy of acknowledged writes. |
| After a cold start a replica saves what it cuts from its log. | The same, for entries that it did not know to be committed. |
| Entries that fill a hole must [link to those after it](../docs/internals/storage.md#one-hash-chain). A member fetches only from members, and from replicas whose logs link to its view and have no hole. | A log made of both histories. |

If the clocks of the abandoned history were ahead, its log can still win a cold start. The other replicas then stop, and keep their folders.
