# A read should cost what it returns

The waivers described here were the rule up to format 4. From format 5, [a reader's cursor](one-cursor.md) says which losses it has accepted.

## The problem

At `0f406fd` each read was its own scan of the log, on a link of its own, and an edge had 432 links. So 300 narrow consumers that paused for 10 s at
25,000 writes/s never caught up, and took a valve's consumer from 40 ms of lag to 57 s. Of 100 commands to 8,000 listening gateways, 77 arrived.

## Options

Only the last was built.

| option | why not |
|---|---|
| More links, and more scans at once | An idle reader would still examine every entry: 300,000 of them times 150,000 records a second. |
| Replicas keep each reader's subscription | A replica would hold the fleet's state, and a failover would have to move it. Edges exist to spare them that. |
| Each edge follows the whole log | 50 MB/s out of the backups for every edge, to deliver a thousand small commands a second. |
| **Each edge follows the prefixes that its readers wait on** | One pass at a backup serves all the edges' feeds. Readers that are behind share passes of another class, on other links. |

`harrowgate drill bench/readers/listening.toml --edges 14 --shards 24` has 100,000 listeners and 1,000 commands/s beside 150,900 writes/s. In three runs on a 32-core virtual machine
each command was heard once, with a p99 of 23, 25 and 246 ms from the log to the listener. In the first two, writers' p99 was 195-201 ms, as it is without listeners. In the third it reached 4.3 s;
the machine's processors waited 676 s for their host in that run, against 119 and 139.

## A thousand readers that are behind

Sharing passes was not enough. On a quiet machine the paused consumers took 14.9 s of the 15 allowed, though one consumer reads that much log in two.
`go test ./test -run '^$' -bench Reading/1000 -benchtime 1x -count 3 -reading-records 4000000` showed the backups reading the log twelve times, where four is the least for four backups.

A pass ends in answers, and its readers come back one by one. The first to return started a pass alone, and soon there were as many convoys as may run at once. On a shared machine:

| a far pass starts | logs read | seconds |
|---|---|---|
| whenever a read is ready | 12.3, 13.0, 12.6 | 6.0, 7.1, 7.1 |
| when as many are back as set out, or after 25 ms | 9.3, 8.5, 8.1 | 6.0, 6.6, 7.6 |
| the same, counting those that arrived meanwhile as extra | 5.7, 5.6, 5.6 | 7.6, 7.2, 7.2 |
| **and with the next 32 MiB read ahead** | 4.6, 5.3, 6.6 | 4.2, 4.1, 6.4 |

The second row's mistake showed in a trace of the passes: 153 readers and 99 took turns for ever, since the waiting 99 counted towards the 153.
The third read less and was no faster, because one convoy has nobody to overlap its disk reads with.

`harrowgate drill bench/readers/narrow.toml --edges 4`, at 150,900 writes/s on a quiet 32-core machine:

| commit | all 1,000 caught up, s | consumers at the tail: p99, worst, ms | writers' p99 in the 10 s before the pause, and in those of the catch-up, ms |
|---|---|---|---|
| `7fea28b`, before convoys (one run) | 14.9 | 67, 245 | 199, 221 |
| `6174ef6` | 5.5, 4.7, 4.9 | 48, 43, 47; 147, 177, 146 | 203, 199, 207; 207, 199, 201 |

In the second run writers' p99 then rose to 244 ms, and to 406 in the last two seconds, after the catch-up had ended. That was not traced.
On separate machines, with convoys, `narrow` took 15.3 s (one run, with the drill itself late). The backups each spent one more core on it, as a single pass would: each
backup decodes the whole stretch for its quarter of the readers. Giving each backup a quarter of the *log* instead was not built.

## One reader that is far behind

On real machines one TCP stream carries 50-130 MB/s, and 500,000 writes/s make 165. And a consumer stayed with an overloaded edge that gave it 10,000
records a second, since every answer came in time, until the disks were full.

| option | |
|---|---|
| Tell users to split the prefix | It gives up the order between the parts, and does nothing about a slow edge. |
| A fixed number of connections, each with every Nth block of commit numbers | A quiet stream would wait for all of them before it could hand over one record. |
| Leave an edge below some rate | No rate suits both a modem and a data centre. |
| **Stretches on four connections, only while far behind** | The others show what a stretch should take, so a slow edge gives itself away. At the end of the log there is one connection, as before. |

With each stream capped at 100 MB/s, which one connection would turn into 0.3 million records/s, a consumer read 1.1 million. Beside 150,000 writes/s on one
machine, catching up went from 1.63 and 1.60 million records/s (`27f54dc`) to 2.41, 2.28 and 2.47.

A later sitting, alternating, with `peers run -peer harrowgate -workload catch-up -window 8s`:

| commit | million records/s | writers' p99 before, ms | during the catch-up, which takes under a second |
|---|---|---|---|
| `0f406fd` | 1.25, 1.98, 2.13 | 27.0, 9.0, 8.2 | 12.8, 12.5, 15.8 |
| `6174ef6` | 2.48, 2.25, 2.34 | 7.1, 7.1, 5.9 | 17.2, 20.1, 12.7 |

**Both 2.5 million and writers' 25% are missed.** The backlog there is 0.9 million records, so connecting is a part of it: ten million, with no writers, came at 3.1 million a second (one run).
The consumer shares its process with the load, and the one disk with five logs. Which of these the writers feel was not traced.

## Verdicts that come a pipeline late

After a surge to 700,000 writes/s on real machines, readers crawled at under 100,000 records/s while each backup kept two cores busy, and the disks filled. We had
first put such crawling down to slow disks. A profile had nine tenths of each pass in the search for verdicts.

An entry's verdicts are logged once it has been applied, which in overload is a whole pipeline later. A pass read that far ahead, counted it against its 8 MiB, and returned
one entry. In a model with a pipeline of 12 MB (`go test ./internal/replica/logindex -run ComeLate`):

| a pass | logs read |
|---|---|
| searches ahead every time | 54 |
| remembers the verdicts that it went by | 54: they are those of *earlier* entries |
| **reads on, four times as far, and remembers those** | 2.3 |
| **finds them remembered by the index's builder**, which sees every entry | 1.2 |

The next run on real machines crawled again, at 500 records/s, and a barrier that queued behind writes was suspected. The profile said it was the cure. To spare memory in calm
times, only *far* verdicts were remembered, and the distance was estimated from the size of the entry that carried them. Those in small entries never counted, so each pass searched
five pipelines for them. The model had had entries of one size. With two it read the log 188 times; the distance is now summed.

The client made it worse. After one timeout it asked for 16 KiB answers, as suits a modem, and a fetch kept that size until it had caught up.

## An idle listener

Three `consume --follow --name` processes of each build idled for twelve minutes, and the kernel counted their bytes and segments. All three agreed within 0.1%.

| build | bytes | segments | MB in 30 days, with IPv4 and TCP headers |
|---|---|---|---|
| `0f406fd`, a consumer: a poll every 2 s, and a second connection for its position | 85,320 | 2,164 | 712 |
| now, a gateway: one fetch and one stored position every 3 minutes | 1,040 | 28 | 9.0 (11.0 with IPv6) |

A listener that stores its position only after records makes one exchange, not two: `go test ./test -run IdleListener -v` puts it at 7.1 MB with IPv6 headers and every packet acknowledged.
Reconnecting is not included. It costs about 4.5 kB.

## A consumer that skipped without a word

Four of a million simulator seeds at `a360809` (14543, 126144, 172195, 507146) had a named consumer pass over records of its prefix untold. The oracle was right.
A `Commit` made before the first open was answered queued a second open. In all four a late delete of format 1 took the position between the two, and an operator's could too.
The second open made it anew, beyond what had been released. The consumer was then told `truncated`, found its position further on, took that for an earlier run's `Commit`, and went on.
Now the first answer drops any queued open, so the consumer ends with "it has been deleted".

That left the same loss wherever something *else* deletes the position and makes it anew. `go test ./test -run MadeAnewHides` does so to fourteen sleeping readers, and ten skipped. There were two causes, and we had known only the first.

- The Go client took any position that lay ahead for an earlier run's `Commit`.
- A position that is made from 0 starts before the oldest kept record, with a waiver for what has been released beyond that. A read did not say which position it came from, so every reader of the same credential
  and prefix had the waiver: the old position's, in Go, Python and HTTPS, and even one with no name. It got the word *released*, which no documented loop looks at. An edge's bookmarks were shared in the same way.

| option | |
|---|---|
| Never follow a position that has moved | It mends only the first, and a restarted consumer is then truncated by its own last `Commit`. Kept for format 1, which has no dates. |
| The reader carries the waiver's end, as it carries *onward* | Nothing would take it away when the position is deleted, so kept records could go unseen. |
| Waive only where an edge has left that reader | Programs of the first release that page through several edges, or resume from their own number, would be truncated at every new position while one stray record is kept. |
| **Positions are known by when they were made, and reads and commits say which they mean** | Built. Eight bytes in a named consumer's requests. |
| **For those who cannot say: the third option, but only after a deletion** | Built. The state remembers the credential and prefix of the last 1,024 deleted positions. |

Two HTTPS callers of one credential can still make the very same calls, one from the old position and one from the new. [Both get *released*](../docs/reference/reading.md#a-position-that-is-deleted-and-made-anew).
The simulator now has such a second process. `go run ./internal/lab/sim/planted remade:` plants each cause, and both are caught.

It also found a hole in the first repair. A consumer that had resumed at a number of its own sent "unknown" in place of when its position was made, as an HTTPS caller must. In one seed of 8,000 the
new position began at exactly that consumer's place, and excused it. It now sends both: the number, and that it has resumed.

## The rules as built

### Barriers without the log

A [barrier](../docs/reference/reading.md#caught-up) shows that its primary still led after it was sent. The beats show that, and no barrier is logged. So strangers' sockets cannot make the log grow, and neither a [full disk](../docs/internals/replicas.md#disk-budget) nor a stalled one holds a barrier up.

1. The primary notes the number of its next beat when the barrier arrives. It sends that beat as soon as 2 ms have passed since the last, and asks for answers at once.
2. A backup that may acknowledge entries names, in its own beats, the last beat that it has heard from its view's primary.
3. Once a quorum has named that beat or a later one, the primary answers with the commit number that it has applied. It counts only beats of its own view, from the runs that its log admits.

Any later view needs the vote of one of that quorum, so none had committed anything when the barrier arrived. No clock is trusted, and a late or repeated beat names too low a number. The wait is a round trip, and at most 5 ms more.

## How reads are served

| reader | served by | costs |
|---|---|---|
| at the end of the log | The edge's one **feed** from a backup, which carries only the prefixes that its readers wait on | Memory at the edge, and its own records |
| behind | **Scans** at the backups, on other connections. Readers that lie close together share a pass, and one that is far behind uses all the backups. | The entries that hold its topics, which the [index](../docs/internals/storage.md#index) lists |
| a share | Scans. All shares read each **stripe** of 32,768 commit numbers at the same backup, which decodes it once and caches its records. | Its own records, if another share of the same prefix and count has just read there. Otherwise as above. |

While shares catch up, one that gets 96 to 384 MiB ahead of a quick one waits up to 300 ms for each read, so that the cache still serves both. A share near the end of the log never waits.

One connection carries only so much. A Go consumer that is still 16 MiB behind after 100 ms, and waits for records, reads stretches of 8 MiB on four connections, to different
edges if it has them, and holds up to six stretches. A stretch that takes three times as long as the last one is read from another edge instead. A consumer whose records have
been coming steadily leaves an edge that is silent for a second. Gateways keep to one connection.

A named reader's first read on a connection is a scan, since only a replica knows whether the reader has missed records. So is that of an MQTT subscription, of each HTTPS call, and of a cursor whose view the feed has not seen.
An answer's records are all of one view.

Scans never stand in front of the feed. The primary serves reads only when no backup is current, or when a read names it.
