# Checking the promises from outside

## The problem

The simulator and the drill share code and assumptions with the product, so a promise that was misread once
is misread in its check too. `promisecheck` was written from the documents alone, without reading the
implementation or the drill's audit. [docs/promises.md](../docs/internals/promises.md) lists what it checks.

## Choices

| question | chosen | instead of, and why not |
|---|---|---|
| When to judge | Afterwards, from a file of observations | Asserting in the clients: a rule could not be run again on an old record, nor shown to fail on a doctored one. |
| Against what | The replicas' final records, and "answered before asked" on one clock | A linearizability search: commit numbers already give the order, so there is nothing to search for. |
| Which call an answer is for | The earliest identical one on its connection. Calls that could be confused go over another. | The latest: any call may be answered twice, so a late answer would look like a wrong one. |
| The readers' records | Each distinct record once, and readings as lists of indexes | A copy for each of the seven readers. As it is, a record takes about 90 bytes a write. |
| Killing all five | Pause two backups first, and then spoil two of the other three disks | A plain kill: the writes would be on all five, and losing two disks would prove little. |
| Starvation | Seconds in which others were served while one gateway waited | A latency limit: it would measure the machine and the outages. |

Only the chosen ones were built.

## What it found

All runs were on a 32-core machine that other work shared, with 30 to 150 gateways on 1 to 40 slots.

| | runs | faults | records | P1 to P9 broken | HTTPS reads that were behind |
|---|---|---|---|---|---|
| before `1b7852d` | 12 | 625 | 936,423 | 0 | 62 of 15,676, some in every run |
| after | 5 | 477 | 643,950 | 0 | 0 of 14,962 |
| `c116a7f` | 2 | 75 | 106,505 | 0 | 0 of 2,563 |

`docs/http.md` said that a read includes every write acknowledged before the call. That was untrue in two ways:

- A read from a named replica could be a few commit numbers behind, with no fault at all.
- A read from the primary could be answered by a deposed one. With the primary and an edge paused together and
  then woken, a read ended at 90,723 although 90,758 had been acknowledged. This was seen once, in a run of
  57 pauses. It did not recur in 268 after the fix, which is weaker evidence than for the first.

Now every HTTPS read first passes a no-op through the log. Trying the documents by hand also showed that a read
after a commit number that did not exist yet got an empty 200. It is now `invalid`.

One of the 12 runs used `record`, while all seven processes were killed from outside for 2, 8 and 25 s. No run
here had a real power cut or partition. The longest that a gateway was passed over was 16 s, with a 7 s lease.

To see that real loss is noticed, all five folders were rolled back: 11 rules broke, with 239 of 489
acknowledgements false. That run is now a test.

## Faults applied by someone else

A second reading of the documents found that `record` could pass a cluster that had broken a promise. A following
consumer that hung after a fault was only required to be right as far as it got. Rejoining was judged only for faults
that the checker applied itself, and nothing looked at revocations, at state digests, or at a position that rose too far.
Each is now checked, and fails on a doctored record.

In one of three runs of `record`, with a primary and an edge paused for 7 s, 24 writes of two rebooted gateways without
an outbox were reported as unknown just as the edge woke. None had run. `publish` through an edge that is waking did the
same once in 12 tries. The likely cause is an old commit number in the edge's greeting, on which the writes were staked.

## Released data

Each package has golden files, but none showed that a whole cluster stored by a release opens. `test/testdata` now
holds five killed replicas' folders and an outbox from `6189be7`, with what that build said of them (64 kB).
Packing the keys as well would test credentials too, but they would expire, so the test makes new ones.

Credentials and `node.toml` were tried by hand instead, in a rolling upgrade from `6189be7` to `c0c18d3` on one shared
machine. Under that release's `record` and Python client, 56,012 and 19,860 records were each there once.

## Two checks that had stopped checking

Comparing the documents with the rules again at `c116a7f` showed eight groups of promises that were listed neither as checked
nor as unchecked. Other tests cover each, and [the list](../promisecheck/README.md#not-checked-here) now names them. Two of the
project's other checks turned out to prove nothing:

| check | why | now |
|---|---|---|
| `TestDamageUnderARunningReplicaIsNeverServed` | Its few entries were served from memory, so it passed 3 of 3 runs with the entries' body checksum disabled. | It writes past that cache, and requires the repair. Without the checksum it fails 3 of 3. |
| The planted bug "a replica votes before it rejoins" | `7fc7be0` added a second check of membership, so removing the first planted nothing, and it was reported as missed. | It defeats both, and a story catches it. |

## Format 2

Format 2 added promises about yielding, deadlines, tags, datagrams, late commands, readers and exit codes, and the check grew from 30 rules to 51.
The model that added them wrote no product code. It had read the edge's and the frames' code for [another review](datagram-review.md), so this
encoder is less independent than the first: it shares no code with the product, and its layouts were checked against the documents.

| question | chosen | instead of, and why not |
|---|---|---|
| Old clients | Twelve gateways still speak the first release's protocol, under its rules | One dialect that accepts both: it would have hidden the first fault below. |
| Starting the cluster | Package `local`, which the tests use | The check's own rig, which repeated it and could not cut power or links. It judges nothing, so sharing it costs no independence. |
| P10 | Hold the fault until every gateway is served, for a minute at most | A latency limit, which would measure the machine. |
| Kept records | Release the log after the final readings | Retention during the load, which drops the evidence for every other rule. |

It found these, each since mended:

| fault | seen |
|---|---|
| An edge cut a repeated `Submit` down to its new writes, so a client of the first release got an answer with another `first`, or too few replies. | In 1 of 4 runs of the unchanged check |
| A refused write in one HTTPS call, repeated after the next, was answered "ran once; its reply is gone". | 10 to 15 times in each of 3 runs |
| After `Kill`, a write that had its reply was reported with session 0 and request 0. | 3 times in one run |
| An edge that woke from a freeze ran a write that was sent after its certificate had expired, over HTTPS. | Once in each of 4 runs |

A doctored record shows that a rule can fail, but not that the load ever reaches the case. So bugs were also planted in the product,
several to a build:

| planted | times that its rule broke |
|---|---|
| A lease is made to yield; a receipt does not hold off its credential | 115; 33 |
| A registration that yields waits for a slot | 40, which is every gateway |
| A write may run 100 ms late; the last tag is the first; records are a second older | 553; 392; 46,545 |
| An edge takes copies, others' and old datagrams; a second reply has the wrong echo | 136; 87 |
| A write that its edge took before a revocation runs; a ticket outlives its certificate | 6; 16 |
| A replica's own word says "caught up"; the header passes the first line | 72; 925 |
| Other topics truncate a reader; a checkpoint forgets the kept records | 5; 8 |
| A late delete takes a newer position | 45 |
| Issuing again grants every topic; `revoke` accepts any name; `status --wait` ignores edges; `--resume` ignores the topic | 140; 1; 5; 1,520 |
| The library does not report writes that its outbox lost | 7 |
| Replicas acknowledge before they sync, which the first rig could not show | 2 writes lost |

The rule for one-call writes needed no planted bug, having caught a real one. The rule for kept replies broke 10 times in the build that took old
datagrams. No bug was planted for it alone, and none that made an operator's `limits` arrive late was caught.

The runs since, on a shared 32-core machine, in which every rule applied and held:

| commit | arguments | faults | records |
|---|---|---|---|
| `02a8eb7` | seeds 5, 6 and 7 | 25, 25, 25 | 69,234, 79,545, 69,674 |
| `c00538d` | `--seed 22 --sessions 70 --lease 7s --gateways 150` | 25 | 172,123 |
| `5c3d4e3`, with every fix | seeds 1, 2 and 4 | 25, 25, 25 | 86,706, 63,095, 61,634 |
| `a360809` | seeds 1, 2 and 4 | 25, 25, 25 | 64,121, 59,214, 63,254 |
| `a360809` | seeds 831 and 6107, both new | 25, 25 | 65,303, 63,624 |
| `a360809` | `--seed 24 --duration 70s --faults pause-edge,pause-primary-and-edge` | 16 | 60,343 |
| `aff6406` | seed 1, and seed 7351, which is new | 25, 25 | 61,745, 69,564 |
| `546a8c6`, with 52 rules | seeds 20270106 and 58213, both new | 25, 25 | 63,856, 71,517 |

With `--sessions 2`, seed 21 broke P8: a gateway that does not yield waited 34 s, against a limit of 32. There 32 gateways wanted leases on two slots,
many held theirs for over a second, and all of them were served in turn, about every 20 s. The limit was left as it is.

## Excuses in the simulator's oracle

As format 2 was built, the oracle gained excuses for seeds that failed. Each had a true cause, but most were wider than it.
They were narrowed, and seeds 1 to 12,000 and 200,001 to 216,000 pass, so none had hidden a fault that those seeds reach.

| excuse | applied to | now applies to |
|---|---|---|
| An unsent write that ended as late runs after all (`bd6549c`) | Every gateway, once any clock had jumped | Nothing. Narrowed to the gateway whose clock jumped, it exposed a fault in the client, and `047e3f2` removed both. |
| A write runs after its true deadline (`d81c217`) | The same | That gateway's writes, or all after a replica's or an edge's jump |
| A consumer passes released records without being told `truncated` (`d81c217`) | Every batch, after any retention limit or delete | The first batch of a run that began from its named position |
| A consumer is told that its position was deleted (`936569f`, `3af11b4`) | Any position in a run with an upgrade, after a limit or a delete. Storing one could fail with any error. | That one error, for a position made in format 1 |
| A needless `truncated`, or no word of released records (`d81c217`) | The whole of a run with an upgrade | Positions and records from before the switch |

The first try at the last row excused only what format 1 had released, and 10 of 9,229 seeds failed. Three were needless
truncations after the switch, at positions from before it: format 1 keeps no account of the gaps in a topic. That errs on the safe side.
In the other seven a read from 0 lacked released records of format 1, without the word "released", which that format does not have.

`d69373f` stays as it is, since a limit may truncate a reader needlessly. `127cf7e` restores a fault that had been lost. `cdb56ef` and `2e9bd11`
keep more log for the drill's audit, and change no verdict's rule.

## The last three fixes

A model that wrote none of them read the test and oracle changes of `8f9620e`, `6a1dc4a` and `047e3f2`. None is weaker than before: they add four tests,
which pass at `aff6406`, and remove one excuse from the oracle. It did not run those tests without the fixes.

By reading, the Python client does not have the fault that `047e3f2` mended. It saves nothing to disk, and `Publisher.expire` takes a write out of its
only queue before reporting it as late, so nothing can send it afterwards.

## A position that is made anew

The rule accepts either every record or `truncated`, so no timing can fail it. Four bugs were planted, one to a build, and each broke it in one run of 15 s:
a commit moves the new position; its waiver excuses the old consumer; it excuses an HTTPS caller; it excuses nobody.

The second was missed at first. The consumer fell asleep after the load, when its four batches of read-ahead probably held the whole log. It now falls asleep
early, just past the first record that will be kept. Any earlier, and the new position would start beyond it, where no waiver applies.

## The changes from `e9f3f53` to `fd22cad`

A model that wrote none of them read the changes to the product and its tests.

| change | finding |
|---|---|
| Edges take turns with their bulk | **A fault.** An edge's count outlived the term and the level did not. When a replica led again, an edge with an old link waited behind all of a newer link's bulk. `fd22cad` mends it. |
| The decode lane, and lookup hints | None. A build with the race detector that decoded every entry ahead passed this check, with 9,877 records. A dropped command and a freed hint were each caught within five seeds. A late agenda that is used for the next entry is caught only by `agenda_test.go`. |
| Two new excuses for the simulator's consumer | Both were wider than their causes: all of a run with an upgrade, and all time after a twin. Now only a run that began in format 1, or during which a twin lived. Seeds 1 to 45,000 pass. |
| The storm test tries up to three clusters | **Slightly weaker.** A planted storm failed it at the first try, with a longest stall of 20 ms. But it cannot tell a stalled machine from an edge that stalls itself, so a fault that does that only sometimes must now show three times running. |
| Tests ask `status` again, redial, and take `replayed` after a resubmission | The old tests forbade what the documents allow. The new ones require the same answers, but would pass a `status` that is wrong for a while, or an edge that says "no primary" for a while. |
| `TestBacklogsGetEqualBytesWhateverTheirWrites` runs for 3 s in place of 600 steps (`6fbaac2`) | It hid nothing: the old form passes at that commit and at `7d88f0f`. Smaller batches had cut its work from 116 MB to 43, and it is now 150. Both forms catch a bias of 8,000 bytes a write. |

## Format 3

The check grew from 52 rules to 61, by a model that had written none of format 3. Its MQTT client shares no code with the edge, though that model had read the edge's.
The 52 rules held in two runs at `de1ab80`, and so did the random faults. The wider load then found four faults, each now with a test:

| fault | seen | fix |
|---|---|---|
| A repeat on a new connection took over its first copy after that had run. With the answer delayed, request 1 was reported `applied` when the gateway knew of request 3, against P4. Format 2 had this too. | Once in 3 runs, under a slow primary | It takes over only a copy that has not left the edge. |
| An abandoned HTTPS `DELETE` lay unread with the end of its handshake at a frozen edge, and later deleted a position that had been made anew. So did format 2, by reading. | Once in each of 3 runs on three groups, each sent within 5 ms of a freeze; in none of 4 afterwards | The connection counts from before its handshake. |
| A worker that had begun without a slow group opened its share there after its successor. Each fenced the other, and both ended. | Once in an ordinary run on three groups; 3 to 6 times in each of 5 runs with workers changing every 20 ms; in none of 2 such runs afterwards | A holder says when it began, and a late open gives way. |
| An open of a share that lay unread at a frozen edge could fence a later worker. | Only in its test | It counts from when its connection opened. |

The last was the first guess at the third, and mending it changed nothing in the runs. Other ways to mend the third were considered, and not built. Asking the other groups
before a late open fails when two workers wake together. Making group 0 decide would stop shares while that group is down. Ordering every open by the workers' clocks would shut out
a host whose clock is behind, so only late opens are ordered. Two workers that start together can still fence each other.

The recorder had two faults of its own. It took "no topic begins with" for a failure when it repeated a discard that had worked, and gave `handover` both `--to` and `--group`.

One build had six planted bugs, and each broke its rule in a run of 20 s: a message stored without its packet id (6 times), a position that passes an unacknowledged message (4),
a followed prefix that is not held (1), a replaced worker that may commit (42), discarded records that are served (70), and ticket keys that are not stored (3).

### Paho's second PUBLISH

Against a mock server, Paho for Python 1.6.1 and 2.1.0 both repeat PUBREL if their first try to reconnect works. After one failed try both send the PUBLISH again, byte for byte, without DUP.
A correct client that got its PUBCOMP and reuses the id for an equal message sends just that, and the cluster cannot know whether a dead edge delivered a PUBCOMP. So any rule that hid
Paho's copy would lose a correct client's message. The check's publishers are such clients.

### Tests that changed since `8c068cd`

| change | finding |
|---|---|
| `TestPrimaryStaysWhenNoOtherWouldDoBetter` became `TestTrialsThatGainNothingSoonStop` | **Weaker, by design.** It allowed 0 or 1 changes of primary in 10 s, and now allows up to 7 in 20 s, since trials are how a slow primary is found. |
| The storm test on processes no longer counts dials | **Weaker.** The simulator has the same limits, but nothing now counts dials on real sockets. |
| The simulator excuses times after stepped clocks | **Weaker, and wider than the cause.** Any step of a majority, or any monotonic jump, lets times fall for the rest of the run. Deadlines are still checked by true time unless no replica knew the clock. Since `e688e9d5` steps excuse [only their own size](clocks.md#a-hunt-among-cold-starts). A monotonic jump still excuses all. |
| `TestOutageAgesTheLogByOneSecond` waits 100 ms first | Same limits, but the old form fails: a clock that jumps with an entry in flight now starts a trial. |
| `TestEntryThatIsLateComesByAnotherWay` | Same 60 ms. It no longer requires that a bad relay loses its turns, and now requires that every replica keeps up. |
| `TestNoWriteWaitsForABackupThatTheQuorumDoesNotNeed` | It let any slow backup pass as starved. Now only the starved one may. |
| The vectors may leave out fields that are zero | The bytes are still compared, so little is lost. |
| Tests of light and bulk traffic, windows, slowed positions, `Read` and format 1's programs are gone | So are those mechanisms. Cohorts, grants and remedies have tests of their own. The reference still gave the limit of four reads, and is corrected. |
| The rest | As strict: new names, flags and sizes. |

### Runs at `3cbdfa0`

At `3cbdfa0`, a model that wrote none of it drew four new seeds and ran each once. The four runs shared 14 cores of a busy machine.

| command | faults | result |
|---|---|---|
| `go run ./promisecheck --seed 4186343` | 29 | All 61 rules held, over 133,874 records. |
| `go run ./promisecheck --seed 2151245` | 29 | All 61 held, over 154,661 records. |
| `go run ./promisecheck --seed 9854334 --groups 3` | 29 | 59 held, over 122,461 records. The two that need MQTT subscribers do not apply. |
| `go test ./test -run RandomFaults -v -faults 500 -clusters 10 -parallel 3 -seed 9190574 -timeout 12m` | 500 | It passed: 421,596 writes audited, and 47,262 calls checked for linearizability. |

In the second run a gateway was passed over for 24 s, against P8's limit of 32. In the other two the most was 7 s and 4 s. The cause was not sought.

It also judged the last changes to tests:

| change | finding |
|---|---|
| The uplink's test of when to copy (`619d284`) | As strict, for the new rule. Of seven bugs planted in that rule, the package's tests caught six. They missed a spell that grows past 16 s. |
| The simulator's `AlwaysCopy` (`619d284`) | No assertion changed, and about half of the simulated edges still follow the real rule. But a cluster of two edges, as in the runs above, now copies only after writes have queued, and no test on real processes requires that a copy is used. |
| `isStored` (`d10677a`) | Stricter, by reading. It excuses an unstored commit only if the disk has been full since the last record, which is when the broker may leave one unstored. |

## The changes from `d19a25a` to `89c7daf`

A model that wrote none of them compared the documents with the rules again, and added one rule: a read that begins after a discard gets none of its records.
The older rule looked only after the load. The new one broke in 16 of 106 reads at `cb06ff9`, whose edges served such records from memory, and in none of 132 after `6b33575`.
It catches that only if the read has the very prefix that the edge's feed carries, so a consumer now follows that prefix at each edge.

| found | outcome |
|---|---|
| A `credential issue` that reached the cluster did not record that it had run. A folder that only issued was therefore warned, and never refused. | `f705d18` mends it. |
| An edge that is cut off with a backup served discarded records for as long as it was watched, which was 20 s. The reference allowed ten. | It still does, and the reference says so. |
| Since `6b33575`, a new consumer gets no records while three or more disks are stalled and the primary still leads. It got none within 8 s in 8 of 10 tries. Before, all of 6 got them within 80 ms. | The reference had promised them, and is corrected. |
| Narrowing a `--follow` list is refused like widening it, while the cluster is down. | Left, since it errs on the safe side. |

### Promises that were tried once

These ran on real processes, and their programs were not kept.

| promise | trial | result |
|---|---|---|
| Beats confirm a barrier on a full disk (`cb06ff9`) | Priority writes went on while new consumers read to the end. Twelve times the primary was cut off with an edge that reached only it. | None of 3,672 reads was stale. With the wait for beats removed, 511 of 3,709 were. |
| MQTT's poller (`460ed8f`) | 100 clients sent 4,000 messages of up to 40 kB in random fragments, and reset 800 connections in mid-packet. One subscriber never read. | The other got each message once, in order. The edge had 21 files open before, and 22 after. |
| `credential issue --follow` with the cluster down (`cb06ff9`) | A new name, a list, a wider prefix, a rotation, and a name without `--follow` | The first three were refused and wrote no credential. The last two were issued. |

The first trial at first passed with the planted bug too, because every edge moved to the new primary at once.

### Runs at `460ed8f` and `89c7daf`

Each seed was new and ran once. Two runs at a time shared 8 cores of a 32-core machine, whose load average was 100 to 260.
`promisecheck` applied 29 faults in each run. The random faults ran as `go test ./test -run RandomFaults -v -faults 500 -clusters 10 -parallel 3`.

| commit | run | result |
|---|---|---|
| `cb06ff9` | `promisecheck --seed 6402117 --sessions 2` | All 61 rules of that commit held, over 99,341 records. The longest wait was 23 s. |
| `460ed8f` | `promisecheck --seed 1584309` | All 62 held, over 122,034 records. |
| `460ed8f` | `promisecheck --seed 1063690` | All 62 held, over 111,351. |
| `460ed8f` | `promisecheck --seed 2207816 --groups 3` | 60 held, over 106,095. The two that need MQTT subscribers were not tried. |
| `460ed8f` | `promisecheck --seed 6587742 --sessions 2` | **P8 broke** for 231 writes, with waits of up to 46 s against a limit of 32. The other 61 held, over 94,419 records. |
| `460ed8f` | random faults, `-seed 9267355` | It passed: 438,367 writes audited, and 76,582 calls checked for linearizability. |
| `89c7daf` | `promisecheck --seed 5967453` | All 62 held, over 107,538 records. |
| `89c7daf` | `promisecheck --seed 5794266` | All 62 held, over 110,525. |
| `89c7daf` | `promisecheck --seed 2618206 --groups 3` | 60 held, over 99,438. The same two were not tried. |
| `89c7daf` | random faults, `-seed 3466856` | It passed: 430,026 writes audited, and 54,439 calls checked. |

In the run that failed, 32 gateways wanted leases on two slots, and about one was granted each second. Each of them had at least three turns, typically 30 to 50 s apart.
So nobody starved, but a round was longer than the rule allows, as with seed 21 above. The order was not strictly by wait: one gateway had two turns while another waited.
A gateway that changes edges loses its place, which would explain that, but the record does not show the library's edges. The limit was left as it is.

### Tests that changed

| change | finding |
|---|---|
| The oracle judges a truncation when the replica chooses it (`85b926e`) | **Weaker, and no wider than its cause.** It excuses only an entry that was committed between that choice and the disk's acting on it. Both planted bugs that give up committed entries are still caught. |
| The primary in `reads/core_test.go` steps down when it has no quorum (`6b33575`) | **Weaker.** A real one does not when disks stall, and the change hid the loss of reads that is described above. |
| A simulated reader that is truncated twice running, after the faults have healed, skips what was released (`6fe8b6e`) | **Slightly weaker.** Nothing now requires that a reader which keeps making its position anew ever outruns a limit. It applies only to a reader that may have missed records, and any later truncation fails the run. |
| The oracle watches what edges deliver after a discard, and the valve's test of expiry no longer restarts them | Stricter. |
| The test of barriers on a full disk waits 10 s in place of 1 | Stricter, since a barrier would by then have a turn in the log. |
| The valve's test repeats its filling until `status` says full | As strict. Only its preparation is repeated. |
| `TestAWindowThatGrowsInTheQueueIsLoggedOnce` makes its gateways in the other order | It hid nothing: the old form passes too. |
| The rest | As strict: new cases, arguments and names. |

## The changes from `89c7daf` to `0bc2ae3`

A model that wrote none of them drew four new seeds and ran each once, at `0bc2ae3`. The runs shared 10 cores with each other and with the simulator, on a machine whose load average was 40 to 290.

| run | faults | result |
|---|---|---|
| `promisecheck --seed 1084135` | 29 | All 62 rules held, over 101,969 records. |
| `promisecheck --seed 8952823` | 29 | All 62 held, over 111,713. |
| `promisecheck --seed 4198229 --groups 3` | 29 | 60 held, over 93,782. The two that need MQTT subscribers were not tried. |
| random faults, `-seed 5023568` | 500 | It passed: 454,257 writes audited, and 69,128 calls checked. The slowest recovery took 5.6 s, after a kill and an old disk. |

Reading `460ed8f` found no fault. It only ever lowers the clock that edges are told, and lowers the lead with it, so the date is unchanged. Its story catches its planted bug.

### A late write that `0bc2ae3` allows

That commit mends seed 120560752, which fails again without it. But a backup now takes its clock as checked after serving for 2 s, whether or not any primary's check has reached it.
A story showed the cost. No wall clock is wrong in it.

1. Every node is down for 25 s. One restarted replica hears a count from before, as in `TestCountThatWaitedLosesNoTimeAtAColdStart`, and passes it on.
2. The backups serve, and the first primary loses power before it has applied the view's first entry.
3. The other four are split two and two for 3 s, and then choose a primary, which does not check the clock.

A write that was due at 20.2 s ran at 28.7 s. It is refused if the split lasts 1 s, and in both cases with the code from before `0bc2ae3`.
By reading, real processes are more exposed than the simulator: there every message carries a count, while a real pulse comes every 200 ms, with a count that was copied up to 50 ms earlier.

The mending, now on main with that story, is that a backup stays unchecked for as long as its count is more than 250 ms behind the date plus the lead. It passed this story, all the others, seed 120560752 and 400 new seeds.

### Tests that changed since `89c7daf`

| change | finding |
|---|---|
| `TestWhileThePrimaryCannotCommitOnlyANewReaderWaits` | As strict as it claims. It alone in its package fails if a new reader is served, and if an old one is held. |
| `TestWindowThatWasHeldForLongIsAnsweredAtOnce` | As strict as it claims. It is the only story that catches "a held write is answered only on its first datagram". |
| The planted bug "a cold start trusts a count of the clock that has waited" | The same bug, and a story still catches it. |
| The planted bug "two wrong wall clocks set the clock at a cold start" | It is caught, but **it is another bug**. The old one is in `dateMayRaiseClock`, which still guards format 2, and no story now catches it. |
| `0bc2ae3` adds no test | **A gap.** Every story passes if backups raise the clock again, and if the 2 s are made 0. |

The bugs in the last two rows were tried against the stories, and not against a range of seeds. A story now catches a backup that raises the clock.

## Runs at `2bda7da`

A model that did not write that commit drew four new seeds and ran each once. The runs shared 10 cores with each other and with the simulator, on a machine whose load average was 40 to 70 when sampled.

| run | faults | result |
|---|---|---|
| `promisecheck --seed 6311360` | 29 | All 62 rules held, over 89,926 records. |
| `promisecheck --seed 4027105` | 29 | All 62 held, over 103,854. |
| `promisecheck --seed 3841177 --groups 3` | 29 | 60 held, over 101,912. The two that need MQTT subscribers were not tried. |
| random faults, `-seed 3485360` | 500 | It passed: 438,315 writes audited, and 68,773 calls checked. The slowest recovery took 1.2 s, after two wipes. |

The commit only keeps a backup unchecked for longer, and its two stories catch its two planted bugs.

### A late write that `2bda7da` allows

A backup compares its count with its own date, which is the median of only those wall clocks that it has heard. A slow minority can set that date, and a low count then passes as checked.
Two stories showed it.

1. Every node is down for 25 s, and one restarted replica hears a count from before.
2. One backup's wall clock is a minute slow, and it hears only the first primary. Or two are slow, and one of them hears all peers but one.
3. The first primary loses power before it has applied the view's first entry, and the others are cut apart for 3 s.
4. That backup becomes the primary, and does not check the clock.

A write that was due at 20.2 s ran at 30 to 33 s, whichever backup it was. It is refused if the wall clocks are right.

| a backup may take its clock as checked | one slow clock | two |
|---|---|---|
| as at `2bda7da` | late | late |
| only if `dateMayRaiseClock` too | refused | late, since the median of four is the second lowest |
| only once it has heard every wall clock too | refused | refused |
| as at `89c7daf`, where it raised the clock itself | refused | refused |

The third is now on main, with those stories. It passed all the other stories, seed 120560752 and 400 new seeds.

## Runs at `b23b453`

A model that did not write that commit drew three new seeds and ran each once. Two runs at a time shared 10 cores, on a machine whose load average was 40 to 230 when sampled.

| run | faults | result |
|---|---|---|
| `promisecheck --seed 6478115` | 29 | All 62 rules held, over 108,973 records. |
| `promisecheck --seed 1345498 --groups 3` | 29 | 60 held, over 100,813. The two that need MQTT subscribers were not tried. |
| random faults, `-seed 6500632` | 500 | It passed: 443,572 writes audited, and 66,681 calls checked. The slowest recovery took 2.3 s, after cut edges and a restart. |

These runs have one wall clock, so they do not stage the late write that the commit mends.
The simulator's seed 140128541 then still failed, by [a false alarm of its oracle](simulator.md#near-misses).

## Runs at `7c5f674`

A model that did not write that commit drew two new seeds and ran each once. The runs shared 12 cores, on a machine whose load average was 40 to 210 when sampled.

| run | faults | result |
|---|---|---|
| `promisecheck --seed 966521` | 29 | All 62 rules held, over 100,599 records. |
| random faults, `-seed 1768911` | 500 | It passed: 418,845 writes audited, and 71,136 calls checked. The slowest recovery took 1.9 s, after flipped bits and a stalled disk. |

By reading, the commit only makes deadlines earlier, and only ones that have passed. Its test fails without it. These runs have one wall clock, so they do not stage the late write that it mends.
`Schedule` still moves a deadline up to the client's start if the write is new and was due before that start. By reading, a clock that is set back could let such a write run. That was not staged.

## Wrong guesses

- The first run passed every rule, with 255 HTTPS reads. The stale read from a replica needs about 250 reads to
  show once. One clean run says little, so the report prints how often each rule applied.
- The first reader made one call at a time, so a pause stopped it too. The deposed primary showed only after
  reads overlapped and an edge was paused along with the primary.
- Letting the following consumer run on past the final readings made a sound run fail: it ended at a commit number
  that they had not reached. The rule stayed, and the replicas are now read last. That was half of it: a long
  HTTPS answer tells of nothing beyond its last record, so each final reading now takes a second call.
- With gateways that leased every slot, P8 failed for those that do not yield: one waited 39 s. P8 assumes that holders take turns, so that time is
  now left out for them, and for nobody else. The hogs were also slow to gather the slots, because they changed edges and lost their place in the queue.
