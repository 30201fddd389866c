# A sink for PostgreSQL

## The problem

The main job ends when a reading has been read once, and every user had to write that consumer. A trial's took 55 lines of Go. It doubled rows when two copies overlapped, and gained 27 duplicates in a salvage.

## Choices

| question | options | chosen, and why |
|---|---|---|
| What makes a record one row? | A unique index with `ON CONFLICT`, which rules out a plain `COPY` and forgets rows that the user deletes. Or the cursor in the rows' transaction. | The cursor. The index was not built or timed. |
| A commit whose answer is lost | Remember the batch and ask what became of it. Or forget everything with the connection. | Every connection takes the cursor's row, which waits for any transaction that holds it, and starts a new consumer there. A kill, a crash of the database and its restore are then one case. |
| Two copies | An advisory lock for the whole run, which a frozen copy would keep. A random owner, by which a sink would take a restored database's older owner for a newer copy. A counter. | A number that rises: a copy yields only to a higher one. A plain counter [could repeat](bugs/two-sinks-doubled-rows-after-a-rename.md). |
| Records that come again after a salvage | The highest commit stored of each view, which needs no scan, but misses a write that the old cluster stored under another number, and records without a view. Or a comparison with the table. | The comparison, by session, request, credential, topic and payload, and only from a step back until the sink has caught up. Both were designed, and the first added nothing but speed in a rare case. |
| Another cluster's id | Always go on, which mixes in a test cluster's records after a wrong address. Always stop, which needs a person after every salvage. | Go on if the cluster recognises the cursor's views, or shares a view with the table. Otherwise `--other-cluster` is needed. |

`jsonb` refuses U+0000, so one gateway's header could have stopped the sink for good. Such text is stored in base64.
A server with `synchronous_commit = off` could lose rows whose records the cluster had been told to delete, so the sink turns it on for its session.

## One write under two sessions

A deposed primary's last entry can hold a write whose repeat the next view stored in another session. A salvage of that disk then gave the table a second row.

| option | why not, or why |
|---|---|
| Put the registration's nonce in each record | A client that is told "did not run" draws a new nonce. Only a tag is the same in both copies, and few writes have one. |
| Leave out the survivor's last entries, if the sink has read past them | Right for one salvage. After a second, from a better disk, the uncommitted copy is the row and the committed one arrives. |
| Have edges mark those entries | The same gap, and the sink would have to remember the marks. |
| **Pair by contents, within the history that first logged both** | Chosen. One history has one committed log. So if each side lacks the other's record, one of the two was never acknowledged. |

No program can tell that repeat from an equal later write whose predecessor was given up. The pairing then leaves out only the write that nobody was told had run.
A view's id now begins with 16 bits that only a salvage changes, since a gateway may send the same reading again to the new cluster. Two successors of one parent share those bits once in 65,536 times.
The comparison needs both sides whole, so a reread is now one transaction.

## Speed

`go test ./test -run - -bench Sink/190B -benchtime 1x` times a whole run over 3,000,000 records of about 190 bytes. It then times a binary `COPY` of the same rows from memory, which is PostgreSQL's quickest. These ran on a 32-core AMD EPYC with PostgreSQL 15, in two sittings.

| rows are encoded by | sink, thousand rows/s | `COPY` | share |
|---|---|---|---|
| pgx's `CopyFrom`, `e5b9a97b` | 415, 471, 408 | 595, 554, 577 | 70%, 85%, 71% |
| the sink, `ac7aa31f` | 458, 503, 448 | 541, 631, 603 | 84.7%, 79.7%, 74.3% |

The aim is 80%, so the median just misses it, and the two ranges overlap. That pgx's encoding was the limit was a guess, with no profile. The sink's time also has its start, a commit each second, and the move of its position. The benchmark's other two sizes were not run.

Timers then showed that the sink spent 9 to 17% of each `COPY` on reading and encoding, on three shared cores. Each batch stopped it for 1 to 3 ms, and the socket holds only about 1 ms of PostgreSQL's work.
Since `b3e50729` a second goroutine prepares the next batch meanwhile. With a million records on those cores, one run before and one after gave 299 and 419 thousand rows/s, while `COPY` gave 511 and 431. Three later runs on 16 cores of a busy machine gave 87%, 63% and 68% of `COPY`. So the aim is still missed, and no alternated runs show the gain.
