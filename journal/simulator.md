# The simulator

## The problem

The faults that matter here need three or four rare things at once: a view change during a disk read, a
rollback between a vote and its arrival. A run on real processes sees a few faults a second. We needed
millions, and a way to see the same failure twice.

## Options

| option | why or why not |
|---|---|
| Model-check a specification | Says nothing about the code. Both wrong answers below were in code that a specification would not have had. |
| Simulate the replication core alone | Cheap, but blind to how it meets the store and the reader, where the first wrong answer was. |
| Drive the production replica, store, broker, edge logic and client logic | Chosen. About 16,000 events and 25 ms of one core a seed. |

To make that possible the core hands slow work to its host as two closures, one for a lane and one for
afterwards. The first sketch had effect lists and completion ids, as most cores without I/O do. That would
have left the ordering of truncations, view writes, checkpoints and installs to the host, to be written
twice. With closures the host is four methods, and the ordering is in the simulated code.

The oracle does not trust the table's own bookkeeping. It learns which writes ran from the answers to the
one committed log, keeps its own sessions and offsets, and holds every frame that an edge sends, every
outcome that a client reports and every record that a replica serves against that.

## What it found

| seed, at the time | what | kind |
|---|---|---|
| 1191 | A deposed primary applied the new view's entries from memory before its truncation reached the disk. A consumer's read took the old entries from the disk, and missed a record. | wrong answer |
| 14274 | A primary began a disk read for a lagging backup, was paused and deposed, and sent its own uncommitted entries under the new view's number. | could commit a wrong entry |
| 297, 381, 445, 898 | Cold starts that never finished: see [restart-rules.md](restart-rules.md). | no progress |
| 344 | A gateway suspended for an hour took that as its round trip, and did not retry for hours. | no progress |

The second one came from a tidy-up made minutes after the function was written, which dropped a bound that
looked redundant. It took 14,000 seeds to show.

## What it missed

A separate reading of the replication code found four faults that no seed had. Each is a story in
`stories_test.go` that failed before its fix.

| what | kind | why no seed reached it |
|---|---|---|
| A replica saved a checkpoint of an entry that a later view had committed, and crashed before saving that view. Restarted into an earlier view, it gave a backup its commit point, and the backup committed that view's rival entry. Now only a rejoined replica helps a backup catch up. | wrong commit | It takes three views, a stalled log, an old disk and one reordering. |
| A primary whose beats got out and whose entries did not, as on a route that drops large packets, kept its view for ever. Now it resigns after 2.4 s. | no progress | A cut took every channel. Seeds also ask for progress only after healing, so they cannot see a stall that lasts as long as its fault. |
| A primary elected just after a long pause forgave the pause into the future, so if it was deaf it kept its view that much longer. | no progress | The same second reason. |
| A checkpoint whose size changed during its transfer stopped the receiver. The story edits a chunk to show it. | needless stop | The source has to be rebuilt within 1.5 s. |

Two drills on binaries built with the race detector, one of them with 60 KB records, retention, and replicas
killed, paused and wiped, reported no race.

## Would it notice?

Without the stories, 2,000 seeds caught four of the seven planted bugs that stories had caught first. They missed
three empty disks, an outage counted as log time, and a superseded run's vote. A new fault and a check on log time
catch the first two, at seeds 6 and 3. The third needs two processes running as one replica, which only a story can stage.

Then we removed seventeen more conditions from the replication code, one at a time. Eight went unnoticed by
2,500 seeds and every story, among them "commit nothing before the opening entry" and "save the view before
voting". We had assumed that an oracle of outcomes was enough. But a broken rule loses a write only when several
more faults follow in order, so `rules.go` now checks the rules themselves, on every message and every write.

| condition removed | now caught by |
|---|---|
| commit only from the opening entry on | seed 49 |
| save the view before voting; before acknowledging | seed 1; seed 1 |
| vote only after rejoining | seed 2 |
| count only the admitted run's acknowledgements | a story |
| serve only committed entries from a slow read | a story |
| refuse a later view's checkpoint | a story |
| forget a run's acknowledgements when it is replaced | nothing. It seems redundant, since the new run must sync all that the old one acknowledged. |

The simulator also took the product's word in two places. It counted a disk as good when the replica said so;
now it opens a copy of that disk and looks. And it asked again when a read went unanswered; now every read,
long polls included, must be answered. With all this, 60,000 seeds passed.

## Wrong guesses

The first workloads almost never evicted anyone: 22 evictions in 128 seeds, and two writes known by
receipt. Clients that take turns politely leave nothing to evict. Gateways now fall silent just after
writing, and leases go down to 150 ms: 1,238 evictions and 463 receipts in 1,000 seeds. Without the
counters we would have called the receipts tested.

## A fault in the oracle

Deep in the long sweep two seeds, 376663 and 425243, reported a live session as ended. The product was right: an operator had lowered the
limit, and the next entry, a roster, evicted a session whose lease had run out. The oracle looked for evictions only after batches.
It now looks after every entry, which also judges such an eviction at its own time. It still measures idleness in log time, so it
would not notice an eviction that ignored a freeze of the leases; the table's own tests cover that.

The rest of that million gave five more. One was the same fault. Three were the oracle again: it knew the limits before and after
an entry, but not one that an operator set and replaced within it. The last, 745549, was real. A member accepted an invitation, then
installed a checkpoint from a source that had just started cold, which ends its membership, and still sent the vote that it owed. No write
was lost in that seed; the rule against it caught it first.

After that fix (`7fc7be0`), seeds 1 to 1,000,000 all passed, at 16,099 events a seed. They made 2,466,865 cold starts, 507,673 checkpoint
transfers, 997,364 evictions and 394,241 writes known by receipt.

## A seed that caught too much

At `a360809` two unrelated planted bugs were both caught by seed 14543, with the same words at the same instant. The seed failed with
no bug planted, and was the only one of 25,000 that did: a consumer skipped records (mended in `8f9620e`). Both bugs were planted
again against their stories alone, which caught them.

## A million seeds on format 2

Runs of 3,000 to 50,000 seeds had passed. The first million (`a360809`) had 27 failures, and all were the product's.

| seeds | failure | cause |
|---|---|---|
| 20 | A write took effect after its gateway was told that it had not. | The client reported an unsent write as late before that was saved for good (`047e3f2`). |
| 4 | A consumer skipped records. | It opened its named position twice, and a late delete fell between (`8f9620e`). |
| 3 | A gateway was refused for ever. | Log time stood still behind a protected receipt, or a failed read lost the release of kept records (`6a1dc4a`). |

The oracle had excused the first kind as a matter of clocks, until a review narrowed that excuse (`af8916c`). It is now gone. With the three fixes, 1,001,200 seeds pass.

## New paths for old seeds

A fifth lane gave every seed a new path. Seeds 1 to 900,000 then found what the million before had not.

| seeds | failure | cause |
|---|---|---|
| 533144 | A write took effect after its certificate was revoked. | A revocation dated in the future reaches only to the present, which format 1 needs. Replicas applied that rule in format 2 as well, by their own clocks. One that had just restarted, a day behind, told an edge of a lesser revocation (`899aea1`). |
| 376868 | A full disk never recovered. | The survey of unread records [had just been corrected](kept-records.md#a-survey-that-saw-half), and now guessed too high (`845c7ca`). |
| 612538 | A write was known only by its receipt. | Damage undid the save with which a client had closed its session. After the reboot an answer made it trust that session again, and the old close then arrived. A session whose number was saved before a reboot now takes no new writes. Doing the same for a registration that was still unanswered made `Register` return a session that it then closed. |
| 772304 | A cluster of three never committed again after a cold start. | **Not mended, and not traced.** The new primary stays at "applying the log", and the replica with an empty disk waits to be admitted. |
| 246327, 252225 | A consumer that had missed nothing was told `truncated`. | The oracle's. A review had narrowed its excuse to a cluster in format 1, but an edge that has yet to hear of the switch also leaves an open undated (`6a9a5dc`). |

A second review found that last excuse still wider than its cause, since any lagging edge brings it on. It excuses only a needless `truncated`, and never a skipped record.

The review of the fix for 612538 found an older flaw, since mended. After a reboot with writes in flight, while slots were scarce, the client gave up its session and forgot that `Register` wanted one.

## After format 3

With new flow control, clocks, copies, MQTT and a rationed disk, about one seed in 1,300 failed. Every commit gives the seeds new paths, so each cause
was traced, and its fix checked, at the commit where the seed failed. That mattered: 104975 passed on the commit that mended its neighbour, and was another fault.

| seed, at | failure | cause |
|---|---|---|
| 6917763, near `ba31d4f` | **Two committed entries were on no replica.** | Three replicas had committed them, and two of those lost their disks. The third did not know that they were committed, and dropped them when it took a checkpoint as a short cut. That was thought safe because a quorum holds the checkpoint's entry, but a replica may hold it with holes before it. `8c068cd` has the same code. A laggard now has its last entries proved first. |
| 2969, `c9363b7` | A write ran 82 ms after its deadline. | An edge that had been frozen believed a reading of the clock that was 100 ms old. All replicas then restarted and took the edge's count, so the clock lost that time for good, and a gateway still had its earlier reading. An edge's count now falls by a thousandth at most, and it passes on none until readings have come for 20 ms. |
| 8769089, `40ed0df` | A write ran 3 ms late. | The Go client took a suspend of under 10 ms for noise. |
| 4791586, near `16d7b2f` | A record was dated before the one ahead of it. | A replica that was frozen as it started took its date from readings that had waited, and then took the true date for a step. |
| 8765797, `40ed0df` | A consumer was truncated, and had missed only discarded records. | A limit had passed its position without taking a record, and counted as a loss. |
| 2918638 and four more, `ab3f0bf` | Nothing committed after a cold start, through 1,500 views. | The winner had once been slow, and gave way while only its heir had rejoined. The heir lost, and the same replica won the next cold start. |
| 10714026 and two more, `5068d90` | A primary proposed nothing. | A commit that spanned a jump of its clock made it wait minutes for a handover whose last message was lost. |
| 1024458, `ca42307` | After a restore, a reader with a lost position was told that it had caught up. | A wrong clock had put the old numbers above the new. The edge proved the old end of its feed with a barrier from the new log, and its readers kept that end after it had noticed. |
| 9331 and 11696, `9def6de` | A disk stayed full. | The oldest record had no reader. The keeper would not copy it, since the records behind it seemed unread, and their reader's commit was refused, since it did not hold the oldest. The keeper now makes way for a position that has been refused. |
| 4364, `9a50885` | The same. | A reader's position had been made anew. Its commit could only fail, so it was never worth logging, and the reader never learnt that it must start again. |
| 104975, `9b862ce` | The same. | An MQTT subscriber could connect only if it held the very oldest record. Now any may whose reading would free space. |
| 2932170, `ab3f0bf` | The same. | The reader that held the log needed a barrier in order to be told that it was truncated, and another edge took every turn for one. Each edge now has its own. |
| 161 and 3019, `9def6de` | A gateway heard only "held" while it waited for a slot. | Every answer went back on its first datagram, and the limit against amplification ran out after four. The grant of the slot would have been dropped too. |
| 6522 and 11979, `9def6de` | A gateway was told to wait up to 15 s by an idle edge. | One batch that spanned a jump of the edge's clock made its usual trip minutes long. A batch now counts for a second at most. |
| 1096233, `ca42307` | A gateway waited 4 s with a new ticket. | It repeated its window only at the timeout, which one very late reply had made long. |
| 2991695, `ab3f0bf`; 6984549 and 7005908, near `ba31d4f` | A gateway waited 10 s for an answer that had been sent. | The edge dropped its repeat as held, and answered the first datagram, whose keys the gateway no longer had. The answer now follows the latest repeat. |
| 2960858, `ab3f0bf` | A position stayed behind the last record. | The oracle's. On a full disk a commit that passes no record of its prefix is not stored. The first excuse held on any disk, and a review narrowed it to a full one. |
| 22613521, `a1d4608` | The simulator ran out of memory. | While a large entry was being stored, a late copy of it crowded the next out of the stash, and each answer had that one asked for again. Duplicated messages made this grow without bound. A scripted test of the replication core now stages it. |
| 3445, 8040 and 10425, `9def6de` | A reader did not finish in time. | The oracle's. These readers took one record at a time, steadily, and the bound left out the trip from the edge to a replica. It now has that, and a new check fails any reader that stands still for 10 s. |

The late write was first put down to the oracle, because the entry's own stamp was before the deadline. The stamp was what was wrong.

For the full disk we also weighed letting every position near the oldest advance, and giving such positions turns. The first lets a reader that commits each record use up the reserve
before anything is freed. The second takes ten seconds for each batch. Skipping the survey whenever the disk is full would copy an eighth of it for nothing in the usual case, a consumer that is down.

The lost entries took two bad disks, and showed in one seed of about 400,000. The oracle now checks the rule itself, that no replica gives up a committed entry, and the old code breaks that in three seeds of 800.

Shares and the reading of two groups were then added to the seeds, with eleven planted bugs.

## The last late seeds

At `a1d4608`, eleven of 312,000 seeds missed a bound on time. Each was traced there, with every frame of the late client, and seven pass there with these fixes.

| seeds | cause | fix |
|---|---|---|
| 22555154, 22589417, 22525221; and 41968985 at `26ec1e5` | An edge did not greet, and the next dial was put off by up to 45 s because datagrams were trying the edges. Then pieces were given up as lossy, and the gateway had no path at all. | Such a dial is brought forward once datagrams cannot carry the window (`35430b1`). |
| 22355109 | A hold spanned a suspend of 31 minutes, so the next held window was not repeated for 10 s. | A hold of over a minute is not believed (`35430b1`). |
| 22356106, 22557860, 22568199 | Readers on a full disk waited 10 s for their edge's turn for a barrier. | An edge whose reader has freed space has its next turn after 1 s (`040c9f6`). |

The first three had been put down to a timeout that a freeze had made long. Their timeouts were under a second.
A barrier at once after each freeing commit also passed 22390639. We did not take it, since a reader that commits each record could then use the reserve twice as fast.

These are **not mended**.

| seeds | what is slow |
|---|---|
| 41938578 at `26ec1e5`, and probably 22390639 | The reader that holds a full disk needs a barrier before it has anything to commit, and leaves its edge after 4 s of a wait of 10 s. The primary cannot tell whom a barrier is for. |
| 22614623 | A topic that nobody reads holds a full disk, and the opens of two shares compete for one turn in 10 s. |
| 22369718 | Two answers in a row are lost on a reader's connections. It waits 5 s for the first, and twice that for the second. |
| 22443965 | Each request is held for about 1.5 s, and the gateway's session ends between one and the next. |

Of the 120,000 seeds from 41,888,000 on, two were late at `26ec1e5`, and one with the fixes. The 120,000 from 43,888,000 on then all passed, with the narrower excuse for an unstored commit.
Those are too few failures to give a rate.

## Near misses

At one failure in 100,000 seeds, a sweep shows too few to trace. So a scratch build also printed every wait of over 6.5 s, against the bound of 10 s.
Those came in 38 of 36,000 seeds before the changes below, and in 3 of 31,500 after. The changes were not measured one by one.

| seed, at | cause | fix |
|---|---|---|
| 80231886 and 70003432, `3cbdfa0` | A gateway waits for only its latest 64 datagrams. After four repeats of a large window it ignored the answers, and had the window logged again and again. Other gateways' leases ended in that queue. | Each answer follows its write's latest repeat (`e92f05a`). |
| 70076528 and 70869454, `3cbdfa0` | A gateway that could not yield was not told that it lacked a slot, and added half to a hint of 6 s. | The edge says so, and gives a short hint to one that has reached the front (`2f1a670`). |
| the same | With no receipts, each session's end made all that waited stale, and the slot went to whoever asked next. | The credit is kept for the stale one (`d2bd47f`), and offers to yield queue too (`a3c295a`). |
| 93401471, near `4ced0cf` | A held window waited for two backed-off timeouts, and then for a third if the edge had lost its keys. | It is repeated within 5 s, and sooner after a hint (`381c28c`). |
| 92404725, near `2f1a670` | Jitter took the longest wait after a refusal to 7.5 s. | It is 5 s with the jitter (`01d7ff7`). In the test of refused gateways, datagrams rose from 0.51 to 0.64 of the usual, and recovery fell from 38 s to 32 s. |
| 92608752, near `2f1a670` | A gateway's clock jumped during a dial, so it took its link for a very slow one. | It pings until a round trip has checked that guess (`04b6e9a`). |
| 110000022, `460ed8f` | A gateway that had slept took its link for a slow one, and gave a dial 12 s before it would start another. It gave that dial up at once, and still waited the 12 s. | With no dial left, the next is at most 5 s away. |
| 120571162, `89c7daf` | Eight gateways with writes of up to 3 kB shared a pipeline of 1 KiB, and the edge held one's registration for over 6 s, after its lease had ended in the same queue. | None. |
| 80817012, `710f34b` | A reader doubled its patience after one silence. | It does so from the second (`4ced0cf`). |
| 70642501, `3cbdfa0` | By the time a replica had fetched a checkpoint, the entries after it had been released. | Mended earlier, probably by `a96d56b`. In 24 staged runs the longest catching up fell from over 20 s to 3.1 s. |
| 80410902, `3cbdfa0` | The oracle's. It judged a truncation when a stalled disk acted, after a later view had committed the entry without that replica. | It judges when the replica chooses (`85b926e`), and still catches 72962578 at `3cbdfa0`. |
| 140128541, `2bda7da` and `b23b453` | The oracle's: "replica 1 gave up op 20, which is committed". Replica 1 woke from a pause, followed queued messages of view 10, and replaced its op 20 of view 6. View 17 had committed that entry 0.5 s earlier on replicas 0, 2 and 3, and had no acknowledgement from replica 1. All three still held it, synced. | The rule [now allows that](bugs/oracle-blamed-a-replica-in-an-old-view.md). In a scratch build without that one check, replica 1 stored the entry again 0.5 s later, and the run passed. |

## Moves

A move was tested only with real processes, which gave a few runs with few faults. The mover blocks on a connection and sleeps, so the simulator could not call it.
A model of it would have checked the model. So the mover and its source now take a clock, and run as coroutines, which keeps a seed repeatable.

In 11 of the first 600 seeds a move did not end, because the mover asked again and again for a checkpoint. Its source had released entries, but had not yet written one.
A young group with a reader is in that state. A source holds all that follows its checkpoint, so the mover now asks for one only if that is beyond its own head.

The simulator stands in for the server's part: the address book, the refusal of old certificates, and the check that the other replicas are in step.
In place of the last it only keeps bad disks a minority. A planted bug that left the copy's view unsaved changed nothing, since a replica starts in at least its last entry's view.

## Where its time goes

A seed takes about 60 ms of one core. No function has more than 6% of that, and allocation has a quarter. These were tried on 280 to 400 seeds, once or twice each, on a busy machine.

| change | effect |
|---|---|
| `GOGC` of 200, 400 or 6,400, in place of 1,600 | 37% more processor time; 13% more; the same |
| profile-guided optimization | none |
| huge pages for the heap | 3 to 5% less |
| three allocations removed, about an eighth of all bytes | none |
| eight processes of one thread, in place of one of eight | 16 to 28% less |

None of the first four was kept. For a long sweep, give each core a process with `GOMAXPROCS=1` and its own `-first`.

## The last sweeps

Each fix began a new sweep, so no one commit has had a million seeds.

| commit | seeds, from | failures |
|---|---|---|
| `3cbdfa0` | 1,000,640 | 15: two late writes, one dropped copy, three replicas without progress, six slow gateways and three slow readers |
| `460ed8f` | 98,000, from 110,000,000 | 110000022, a dial that was put off; mended |
| `89c7daf` | 623,000, from 120,000,000 | 120560752, [a late write](clocks.md#a-raise-that-a-backup-made), mended; 120571162, a slow gateway |
| `0bc2ae3` | 191,000, from 130,000,000 | None, though a review then staged a late write |
| `2bda7da` | 184,500, from 140,000,000 | 140128541, the oracle's; a review staged another late write |
| `b23b453` | 345,000, from 150,000,000 | 150136515, a late write, which fails at `89c7daf` too; mended |
| `7c5f674` | 212,500, from 160,000,000, and 88,000, from 161,000,000 | 161066713, a late write, and 161004760, a slow gateway; neither is traced |

In 150136515 a gateway stored a write at 0.654 s, due at 0.724 s. Most wall clocks had been set back by 2 s at 0.3 s, in format 2. The write ran at 4.27 s with a deadline of 3.16 s, just after the switch to format 3.
The gateway had restarted at about 3.1 s, and its timetable gave a write that was already overdue the start of the new run as its deadline. It now marks such a write as expired (`7c5f674`).
By reading, a new write whose deadline is from before its client started is still given that start. That was not reproduced, and is not mended.

The 345,000 seeds at `b23b453` had 57,878,969 acknowledged writes, 1,804,473 views, 1,076,892 cold starts, 572,093 times two bad disks at once, 336,375 checkpoints transferred and 466,801 shares taken over.

## Where the features of 0.5.0 meet

Vouchers, the pace, resizes and growing limits had each been swept alone. Of 25,200 further seeds, most with two themes or with moves, five failed. Three more came from other sweeps.

| commit, flags and seed | at fault | cause |
|---|---|---|
| `42df8bb4`, 9000520 | product | A resize stopped all writes. `74694f8e` fixed it. |
| `42df8bb4`, `-focus salvage,any` 21000811 | product | On a full disk, a new primary's first tick added a second of log time that had not passed. |
| `42df8bb4`, `-focus clocks,any` 21001229 | product | A write with a deadline must follow a commit within 5 ms, and a meter's write had to wait 7 ms after the last entry. A write that was both was never logged. |
| `06a339f4`, `-focus commands,any` 22000799 | product | With a voucher, a client passed through several sessions that it knew only from receipts. A left-over write then used a `since` from before them all, and ended as unknown. |
| `192d5f48`, `-focus commands,gateways` 5048 | oracle | It overlooked a salvaged checkpoint that was newer than what the disk's last entry called committed. |
| `43600617` with the client's fix, `-moves` 24001750 | oracle | Restored copies committed a revocation that the lost history had dropped. |
| `18a9dea7`, `-focus disks,any` 586 | oracle | A reader agreed to skip in a fetch of a bounded range, which the oracle did not follow. |
| `18a9dea7`, `-focus any,any,any` 42394 | oracle | After a resize from five to three, it took two of the old five for a quorum. |

Seed 5048 reported two entries at one op, which suggested a fork. There was only a gap in the oracle's own log, which the same message covers.

After the fixes, none of 20,600 new seeds failed. Two planted bugs passed every story and 1,500 seeds, and each now has a story of its own.
One more, a primary that goes by its own memory when limits grow, is first caught by seed 1150, so a change in the draws could hide it.

## The sweep of 0.5.0

The aim was a million new seeds. 283,348 ran, at idle priority on a shared machine, in blocks from 200,000,000: 105,258 ordinary ones, 38,831 with `-moves`, and 139,259 with one to three themes.

| commit | seeds | failed | causes |
|---|---|---|---|
| `f100ea50` | 19,245 | 3 | [A member never learned its shares](bugs/member-never-learns-its-shares.md). [A backup asked only for a released entry](bugs/primary-mends-only-its-first-hole.md#a-second-case). The oracle called a subscriber stalled that was getting older records. |
| `927cbe65`, `0d82b3e7`, `6af81cfa`, `accaea15` | 3,049, 6,645, 12,073 and 2,730 | 0 | |
| `fc94d86c` | 26,822 | 2 | [Members stopped while a new deal waited](bugs/member-never-learns-its-shares.md). The oracle misjudged a jump of the clock at the switch to format 5. |
| `733c4733` | 24,254 | 1 | [A position stayed closed on a full disk](bugs/member-never-learns-its-shares.md). |
| `a3521725` | 5,348 | 1 | A simulated worker's cursor lacked the cluster's id. |
| `93ae9730` | 36,773 | 4 | That again. [An edge kept its readers](bugs/edge-that-can-open-no-link-keeps-its-readers.md). The oracle required order of a packet on an ended connection. **Open:** [a backup keeps its last segment](bugs/backup-keeps-its-last-segment.md). |
| `06aa0319` | 52,710 | 3 | Simulated Kafka members kept to a cut-off edge. The oracle refused a true `truncated` for a cursor of format 4. It forgot a bit that was flipped during a copy. |
| `3ea5fb4f` | 93,699 | 3 | The oracle missed acknowledgements after a fork. **Open:** 200402010 [chases checkpoints](bugs/backup-chases-checkpoints.md), and [a salvaged log lacks its first entry](bugs/salvaged-log-lacks-its-first-entry.md). |

### Cheaper seeds

Each figure is one run's processor time for the same 50 seeds, on a busy machine, so compare only within a row. All printed the same counts of paths.

| change | before | after |
|---|---|---|
| The oracle looks up MQTT positions' names, and no longer formats them | 19.0 s | 12.9 s |
| One process for each core, in place of four cores in one | 16.9 s | 12.9 s |
| A build with `-pgo` | 14.3 s | 11.0 s |

A fixed heap of 350 MiB gained as much again on those seeds, but a longer sweep then spent a third of its time collecting garbage. The first guess was that some seeds are large.
The simulator was also leaking: some runs with splits left a coroutine suspended, which kept the whole world. The rest of the profile is flat.

### Planted bugs

With a build for each bug, the whole list was too dear to run. One build now holds nearly all, and a run can first try whatever caught each bug before.
The first whole run missed 19 of 414. Three of those had come to change little or nothing, because a second rule covers the same case, and were rewritten.
The rest now name a unit test, since a catch by one rare seed is lost whenever the draws shift.

## The rules as built

### Results

At `6b2b8fdf`, 29,327 new seeds ran, and one failed, by a mistake of the oracle. At `3062589a`, 24,117 ran with `-focus any,any`, and two failed.
One of those gave a replaced worker a batch out of order, which is fixed. [One failure is still open](bugs/open-seeds.md), which is a delay.
 A seed replays only at its own commit.

A planted bug counts as caught only if the same test or seed passes without it. At `78454474`, 418 of 420 were caught, by the stories, the first 1,500 seeds or a named unit test. A second run of its randomised test caught one more, and the last is now planted against a unit test that catches it.

## The sweep of 0.7.0

144,890 new ordinary seeds ran, from 840000000, on the commit of the moment. Thirteen failed, and three of those are open.

| commit | seeds | failed | causes |
|---|---|---|---|
| `78469861` | 42,245 | 2 | [An oracle's mistake](bugs/oracle-took-read-commands-for-lost.md); [a slow election](bugs/open-seeds.md), which is open |
| `f2a286d5` | 22,500 | 1 | [MQTT messages out of order](bugs/mqtt-record-passed-an-ended-filters-delivery.md) |
| `b853a6e4`, `b6fcc97d`, `d815abaa` | 38,750 | 2 | [A wait named after a stall](bugs/edge-named-a-stall-as-a-wait.md); [a loss told twice](bugs/consumer-forgot-an-accepted-loss.md) |
| `8faf7ef8` | 22,500 | 7 | [Sound replicas fenced](bugs/lossy-primary-fenced-sound-replicas.md), six times; [a copy that never catches up](bugs/open-seeds.md), which is open |
| `aa791f6d` | 18,895 | 1 | [A set-up that faults never let finish](bugs/open-seeds.md), which is open |

None lost or doubled a write. Three faults of the product each showed in one seed only, so a sweep of 25,000 would probably have missed them.
