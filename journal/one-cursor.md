# One cursor: a view's id, a number, and the last loss accepted

## The problem

A reader brought one commit number, and the cluster guessed the rest. Eight of the tests of open bugs were wrong guesses of two kinds.

**Which history is the number of?** The log skipped numbers at each cold start, by the clock. That missed copies taken during a failover, whose last numbers both histories use, and it gave a resume point that was too high after a second restore.

**What has this reader been told?** Positions had waivers, and edges had bookmarks for ten minutes. Both excused a loss by its record's number, so a later loss of an older record was hidden. Both also had to guess which reader was asking.

## Views

| option | why not |
|---|---|
| Skip numbers at every change of view | It fills the list of 1,024 skips, and still leans on clocks. |
| An id for each cold start alone | It misses copies from a failover. |
| A random number in the view's opening entry | It changes `vsr` and its model, for nothing: see the next row. |
| **The checksum of the view's first entry that uses a number** | Chosen. The chain of checksums covers the boot ids that the replicas drew at random. |

An id begins only with a number. Otherwise two replicas at one commit number could differ in whether they know it, and a barrier could not settle that.

The first version sent every unknown view back to the oldest record. A test of two salvages showed what that costs: one failover after the backup was enough to make a reader start again.
Logs part only at a cold start or a salvage, so the upper part of an id now names the run between two of those. An unknown view of a known run goes on from where the copy knew that run to be committed.
Each half has 32 bits. A lost view passes for a known one with a chance of 2^-32 for each view of its run, or each run, in the table.
A snapshot that includes the replicas' memory parts a history within a view, and nothing here can see that.

An answer's records are all of one view, so one id in a tail of 17 bytes serves them all, and records cost no more bytes. The alternative was a list of views in each answer, which would have needed a bound and so the same cut.
Reading ahead starts at numbers whose view is not known. Such a stretch is kept only if its view is the reader's own, and is read again otherwise.

A cursor of another cluster id could simply go on where its view is known. It is still refused, with the cursor to use, so that a rehearsal cannot capture a production reader.

## Losses

The simplest rule is to carry the highest lost record that the reader has accepted. It hides a later loss of an older record, which is the old bug. So each loss needs its time.

**The time cannot be the commit number alone.** An idle log releases records under an age limit in entries that use no number. Dating those at the present number hides them from a reader that began just before. Dating them one later refuses a reader that began just after, for good.
Making every entry use a number would wake every feed once a second. So a loss's moment is one above both the commit number and the last loss. A separate counter would be as exact, but a count from a lost history would excuse future losses in the new one.

**One time for a whole prefix is not enough.** A named reader that pages through kept records releases them behind itself. Its prefix then has a new loss and a high lost record, of different topics. So each topic has the time of its last release, and a read searches the ledger's tree.
That is 8 bytes more in each node, 64 in all. A search looks at no more than 16,384 nodes. Beyond that the answer is "may have missed", unless a named position has held the reader's records all along.

A discard's records are dated by the discard, though the sweep reaches them later. A discard that a wider one takes in stays listed, or its records would count as lost again.

In the model test's first run, 300 histories gave 139,318 passes over accepted losses and no pass over any other. Of 15,527 refusals, 11,611 were sure and all of those right. The other 3,916 said "may have missed", and 93 of those readers had missed nothing new.

## What stays of the waivers

A client of format 4 cannot carry what it has accepted, and gateways in the field are such clients. It names its position, so the ledger lists the few positions that have a loss ahead of them.
The same list says which positions had missed nothing when a wider prefix's topics were deleted. Without that, deleting `commands/` would stop every gateway that was offline.
An edge also completes a bare number from the last answer on the same connection. The code that computes waivers stays for logs before format 5, whose checkpoints 0.4.0 must read.

A position made from 0 could start before the lost records, and need no special word *released*. But a program that opens over HTTPS and reads with `after` would then get 410 at once, so it still starts after them.

## The flag *onward*

The first version kept 0.4.0's flag for readers that carry no place: an answer with lost records ahead asked the client to say *onward* next. That flag accepts every loss so far, so each read accepted whatever had gone since the last.
Now an edge never asks for it. It means only that the reader agrees to skip, and the edge keeps the acceptance with the connection. The price is a needless `truncated` for an unnamed old client that reconnects among lost records.

Format 4 stores when each discard was made, so discards are judged exactly there too. The edge sends what the reader has accepted in the place of `made`, under a flag that 0.4.0 ignores, and so need not know a replica's version.
Releases have no time in format 4:

| option | why not |
|---|---|
| Date each in the replica's memory | A restart loses the dates, and the switch must make them equal on all replicas. So it would help only in the minutes of an upgrade. |
| Date each by its record's number | That was the bug. |
| **Date all at the switch** | Chosen. A reader that began earlier is told that it may have missed records. |

Two things that 0.4.0 left cannot be dated, and are trusted for losses from before the switch: a position's waiver, and an HTTPS cursor with a leading zero. Refusing them would stop readers that have missed nothing, among them every idle gateway whose position was made just after a deletion.
A waiver no longer counts while a later discard is remembered. Once the log has moved past that discard it counts again, and the simulator's oracle allows just that case.

## Wrong guesses

- The edge first dropped *accepted* as soon as its reader had passed the loss. A cursor for a record in the middle of that answer then lacked it, and the HTTPS test that pages through two groups broke off.
- The model first counted a released record as lost once. But the log still serves it, so a later discard takes it from a reader a second time.
- Lines of `consume --json` first all gained a cursor. Those of records from before format 5 now stay as the releases printed them.

## Not done

`cursor.Reader` is the one piece by which the Go client, HTTPS and MQTT go on, skip and word a refusal, and only a replica judges a place. Merging groups is still written twice: in the Go client and in the HTTPS door.
