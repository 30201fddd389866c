# Telling a torn tail from damage, and keeping the dead dead

After a crash, a bad checksum is either a write that never finished, which is harmless, or decay in an entry
that was acknowledged. Cutting the log silently in the second case is how a committed write is lost. Recycled
files add a second danger, since they are full of well-formed old entries, and payloads a third, since a
gateway may send bytes that look like a frame.

## Torn or damaged

| option | verdict |
|---|---|
| Any good entry after a bad one means damage | Wrong. The sectors of one unsynced group reach the disk in any order, so ordinary power cuts would count as damage, and three of them would stop a cold start. |
| A second, separate write after each sync | Exact, but a second device write on the path of every acknowledgement. Not built. |
| **Each frame names the op that was durable before it was written** | Chosen. Eight bytes an entry and no extra I/O. Pebble's log does much the same with an offset. |

The last append has no later frame to vouch for it. So the meta record also holds a synced op, saved at every
open and orderly stop, which exposes a deleted last segment too. What remains is decay in the last append
before a crash. That disk looks old by one append, and replication already has to survive two old disks.

## Stale and forged frames

A frame's tag is keyed by a random secret for each segment and covers the frame's offset. The secret is in the
file's name and not in a header: a header is one more thing whose damage loses 64 MiB, and rewriting it is one
more write to order. Recycling is then a rename, which voids every old frame at once. XXH3 is no MAC, but no
gateway ever sees a tag or a marker, so a forger has only a blind guess.

Truncation could have been a record that says "ignore what follows op N". Then damage to that record would
revive the entries. So it is physical: files are cut or removed from the back, each durably, and never
written again. The cost is in the view change. Saving the view, truncating a recycled 64 MiB segment near its
start and appending again took 13.5, 14.3 and 18.2 ms on a heavily shared machine (`-bench ViewChange`). A view
change that drops nothing pays none of it.

The cut after damage waits until the log next changes. An eager cut would let a cluster with three damaged
disks erase what a salvage needs, just by starting. For the same reason a bad checkpoint falls back to the one
before: otherwise one flipped bit discards the whole retained log.

The first version of that delay had a bug, which the crash test found about once in 15,000 seeds. An entry
that read badly at one start and well at the next came back, after the replica had reported a log without it.
The first guess, that the same bit had flipped twice, was wrong: a flip under an unsynced write is a passing
fault, like a bad read on real hardware. The meta record now caps the log until the cut has been made. One
seed in 100,000 still failed, where the bad entry followed an installed checkpoint in a segment that looked too
old to need cutting. So installing starts a new segment, and a segment that ends at a hole is cut too.

## The meta record

Writing two copies in turn, one for each save, survives tearing, but decay in the newer copy then brings back
an older view without a sign. So every save writes both. A rename would be atomic too, but needs free space,
and a full disk must still be able to change view.

## Are the tests sharp?

Twenty faults were planted one at a time: a missing sync of a file or the folder in each place, cached reads at
recovery, cutting from the front, a tag without its offset, and so on. The tests caught 17. Two survivors, a
constant secret and overwriting the good meta copy first, each got a test. The third showed that a folder sync
after recycling a checkpoint's file was not needed, and it was removed.

After the last fix, 400,000 seeds of 150 steps passed (`-run RandomCrashes -seeds 400000`).

## The rules as built

### Damaged files

A block of 4 KiB that the device cannot read is taken for zeros, so checksums find it like any other damage. If it lies after the head in a segment, it may hide synced entries, and the disk counts as damaged.
So a running replica also rereads the unused end of its newest segment. If that segment has any damage, it closes it, and notes that in the meta record.

A damaged segment never becomes a spare. One that has no usable entry left is deleted once its entries have been fetched again, or sooner if three quarters of the budget are used or the file system is short of space.

### Read errors

A read error may pass, and shared storage gives it to every replica at once. So what cannot be read is kept, and tried again every 0.6 s.

| the errors hide | until they pass | afterwards |
|---|---|---|
| Entries of a running replica, or entries before the checkpoint | They are a hole, and peers are asked for them. The segment is not cut or deleted while it may hide an entry that is still missing. | The entries that link to the log after them are used again. |
| Anything else that opening needs | The damage is *provisional*. The replica counts as damaged, but records nothing and deletes nothing. It [votes in a cold start](../docs/internals/replication.md#unsaved-votes) without saving the view. | The replica opens its folder anew. |

A segment that read errors have partly emptied is deleted once it has been mended, and its other entries copied. If opening could not read a segment's end, nothing shows which entries it held. Short of room, the oldest such segment then goes once peers have sent as many bytes as it hides. That can be too soon, so it waits until a quorum of the other replicas have rejoined, and so hold the whole log.

Provisional damage becomes final at the replica's next write to its log or meta record. That waits until a quorum of the other replicas have told this run that their disks are whole. One with holes or unchecked log counts only if another with neither reaches as far. So read errors cost at most a minority their files, and those replicas are filled from the others.

### Holes in the hash chain

Entries that would close a hole are refused unless they link to the entry after it. Any neighbour that they do not link to, and that the checkpoint does not prove, becomes part of the hole.

A salvage has no peer to fill a hole. It uses the entries below the hole if their numbers fit this log, and either they end in the view of the entry after the hole or their own headers show them to be committed.

It copies their unread records to the end of the log, and writes a checkpoint whose floor is past the hole. So the successor's log is one chain.

### Opening a folder

| A bad entry at or before the checkpoint | A hole of that entry and any [short frames](../docs/internals/storage.md#short-frames) that depend on it, filled from a peer. |
| A bad entry after the checkpoint, known to have been synced | **Damage.** The log ends before it. |
| Entries before the checkpoint that do not lead up to it | A hole, filled from a peer. |
| Two different entries for one op after the checkpoint | **Damage.** |
| The newest segment, or a received checkpoint, is missing | **Damage.** |
| A bad checkpoint | **Damage.** The one before it is used, or none, and the log ends at its first hole after that. |
| One bad meta copy | Rewritten from the other. |
| Both meta copies bad | **Damage.** |

A damaged replica records that it is not whole before it changes anything else, and stays so until it has
rejoined. Entries after the break stay in the files until the replica next writes to its log, so a cluster
that stops for lack of whole disks has destroyed none of them.

An entry is known to have been synced if a later frame says so, or the meta record does: it is brought up
to date whenever it is saved, at every open and orderly stop, and after the first append to each segment. That leaves one case. Damage that takes only the end of
the newest segment looks like a torn write, and the disk then counts as an old one.
