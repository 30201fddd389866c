# Promises and checks that became weaker

## The fixes of 0.8.0

This is an independent review, by a model that wrote none of the changes from `ed5ed94f` to `6007c972`. It changed no check and no other page. Its verdicts are of that commit.

**Read:** each changed or deleted test, oracle, planted bug and assertion of the models; the guarantees, limits and known issues; the changes to the replicated state.
**Run:** ten former tests in their old form, three variants of the model, and the replay of 0.7.0's logs. No planted bug, and no test on real processes.

### Checks

| change | verdict |
|---|---|
| Beside a fence, the model no longer asserts that passing read errors leave a start possible. | **Weaker.** The old assertion fails under the new rules, partly by design. Its replacement has two excuses, and fails without either. One covers every cold start that invites the last replica, which the code sometimes does. The other assumes that a readmission is never 5 s late, which a pause could break. Neither case was tried on the code. The assertions on lost writes are unchanged. |
| The test of a full store allowed times that had been deleted. | **Weaker, against a guarantee.** This review missed it, and an independent test found it. The fix is undone, and the test is as it was. |
| Two expected failures of the sink became a test that requires its stop. | **The stop remains,** with a true message. One real attempt failed. Only the manual states it. |
| The power cut at a resize's fork comes later. | The old story was wrong: no new replica had the fork yet. At that earlier moment the group still stops, and a start without the lost machine ends that. |
| The story of an overruled fence drops entries only once the fence is made. | As strict. The old filter now keeps the fence from being made. |
| The oracles for fences, late writes and healing | Narrow. Each follows a rule of the product, from what it records itself. |
| A fence without a quorum of backers moved to a unit test. | Lighter: the simulator is no longer relied on to catch it. |
| The table's model leaves out stranded sessions' replies in format 8. | They must still be true. Other tests say when they must exist. |
| The frozen sink's trigger sleeps only in a `COPY`. | Sound. The old one also held a statement that needs nothing more from the sink. |
| Eight other expected failures that were rewritten or replaced | Their old forms pass too, those of the client table in format 8. |

### Promises

P1 to P10 are word for word as they were.

| change | verdict |
|---|---|
| Two restores can draw one MQTT packet id. It became a limit. | **Not shown.** The proof needs more restores than ids. A count in the store that both read was not tried. |
| A C device accepts an edge's expired certificate after a step of its timer of over 50 days. | **Weaker,** for availability. The library's page and the changelog say so, and the page on security does not. |
| Paho's `subscribe.simple` gets its first command twice, also without an identifier. | A repeat in place of a loss. The limits name only the loss that remains. |
| The primary lowers a size limit that checkpoints outgrow. | It drops unread records where writes used to stop. The manual and the changelog say so. |
| A standby needs `standby grow` after a split, and a newer folder after a rotation. | Both are now in the limits. The second is a choice: a key of the standby's own could carry the new authority. |
| Changed bytes until they are read, fast clocks at `--until`, and a goodbye behind a proxy became limits. | Sound. Each has two runs that look alike, and each was narrowed first. |
| The row on slow release with millions of topics is gone. | Fixed with tests, and measured with four million gateways, not ten. |

One more test changed after this review. An older folder now learns of a resize from a running edge, so its salvage has five replicas. `TestASalvageTakesDataFromEitherSideOfAResize` now stops the edge in that case, and has a new case in which it runs.

The packet ids and the sink's stop have since gone back to the known issues. The limits now name Paho's repeat, and the page on security the C library's exception.

### Format 7

Each change to what a logged command does to the state is behind a rule of format 8, and `TestAReleasesLogsGiveItsState` passes.
The answers to a barrier and to `KafkaRecognize` fill one more field in every format, and are no part of the state. A label's lock is accepted in any format, and written only in format 8.

### Changed between `4935ae46` and `ed5ed94f`

| change | verdict |
|---|---|
| The tests of path tests, fences and Kafka members in format 6 | Sound. A cluster of that format now stops for its upgrade, and a group's position and notice are tested across the stop. |
| The tests of a door's shortage and smooth outflow | They went with their code. The ration's tests ask more. |
| The test of a thrifty edge's standing queue | **Lighter.** No replacement bounds the longest wait, and no unit test covers an edge that is thrifty only because it is behind. |

### Two tests of the archive

A model that wrote neither change checked them, on real processes.

| change | verdict |
|---|---|
| `4cb9b6e4` let `TestAGiveUpTakesNoEntriesOfAGrandparentForLost` accept a refusal or a short loss. | **Weaker, and strict again.** A following backup stores the log anew for each history that it meets. The test stopped it just as it met the last. If it had stored those volumes by then, or met the history in between, the command rightly used them, and never came to the refusal. A trace of the volumes showed that: nine plain runs had none, and were refused, and both runs with a pause for the backup had them, and were not. The test now deletes the later histories' copies, and requires the refusal. With a pause after either salvage or none, it passed six runs of six, and failed six of six without the refusal. That refusal is of `9f1e887d`. |
| `06b3d8b0` had `TestAHoledDiskIsSalvagedThoughOlderRecordsAreInTheArchive` wait for one unproved volume, and not four, and hide the store. | **Sound, but unchecked.** One volume is enough, and five runs of five damaged four readings in it. But a proof could end before the store was hidden, and the test would then have damaged none, and passed. So could the old one. It now begins that step again, and requires those four. A salvage that ignores unproved volumes gave up nine readings, and failed it. |

That second test also failed once on a busy machine: a replay of two readings, between two times of the test's own clock, lacked the first. The cluster's date may be some milliseconds off, which is the likely cause. The period now comes from the records' times.
In one later run of eight, the salvage did not refuse while the store was away. It must only if the hole has the first entry above the local floor, and the test damaged only entries with readings. It now damages that entry too.

### The tests of broadcasts, since `4cb9b6e4`

A model that wrote none of these changes read them all, and ran the first and the last.

| change | verdict |
|---|---|
| `TestAFleetThatSharesAPrefixIsWokenOnceForManyRecords` waits for 1 s, and not 0.5. | **As strict on its subject, and lighter on time.** It still requires exactly one wake-up for each of 3,000 gateways. They now take 0.54 s, since the first rate is 5,000 a second and not 8,000. So the old form would fail, and the new one has 0.46 s to spare. |
| The tests of the senders' gate follow `LongBacklog`, which is 1.5 s and not 0.5. | **The same checks of a weaker promise.** They were written in that unit before, and no count of theirs changed. But a command's parts are held from a wait of 0.75 s and not 0.25, and writes are refused from 1.5 s and not 1. The manual has the new times, and the changelog their cost. None of these tests would notice a further change of the constant. |
| The drill's listener collects at an edge that wakes it and keeps its registration. | Sound. The Go client has the same rule, in `post.go`. It only chooses the edge, and no audit or measure of time changed. A drill therefore does not show what listeners of 0.7.0 do with such a wake-up. |
| `TestACommanderLeavesAnEdgeThatStoresHardlyAnyParts` had never been seen to fail. | Sound. With a commander that never leaves, it fails: one dial, and 43 s where 3 are allowed. Its edges are a mock. |

## The final fixes of 0.7.0

This review is by a model that wrote none of the changes from `78469861` to `8faf7ef8`. It changed no check, and only the sentences that are named below.

**Read:** the guarantees at `9cc0fc74`, `78469861` and now, each changed line of an existing test or oracle, and the changes to the servers and the Go client.
**Not read:** Python's new `test_moving.py`, and the other reworded pages. The Python client's changes were only skimmed.

It found no fault of safety, by reading.

### Promises

| change | verdict |
|---|---|
| A replica that is heard and stores nothing is fenced. | **Progress is weaker in one case,** and stronger in a commoner one. Two disks that hang and recover no longer stand in for a third replica that died meanwhile. [The simulator shows it](bugs/half-working-site-was-never-fenced.md#the-cost), and the guarantees now say so. |
| A disk that is only slow counts as one that stores nothing, if one write of its backlog takes 10 s. | **Weaker than the page said.** This review missed it, and an independent test found it with disks of 400 kB/s. The guarantees now say so. |
| Progress counts only unfenced replicas, where 0.6.0 counted any that kept running. | Weaker since fences came, and stated. In return a restart no longer waits for a lost site. |
| A salvage's numbers lead unless "in that time" a clock was wrong by over 60 days. | The rewording had narrowed the exception. The old scope is back. |
| P1 to P8 and P10 | Word for word as in 0.6.0. Every condition of 0.6.0 is still there. |

### Checks

| change | verdict |
|---|---|
| Healing's oracle lets a replica be rebuilt that is heard and has done no work, and does not count a stalled one as back. | It follows the new rule, from beats that it records itself. It still catches a rebuild without the delay, and the shutting out of a replica that is back. |
| O13 excuses a fleet command that its valve had confirmed. | Narrow: only at or below the first floor. Seed 23 still catches a release in an unfinished restore. |
| The drill waits for each listener's last record, for at least 20 s, and not 10. | A longer limit, for a stricter condition. A listener that never gets it fails the drill as "could not be checked in full", and no longer as a wrong read. |
| The test of a held take-over cuts two backups apart, where it stalled a disk, and names the next primary. | As strict. The old fault is now fenced, and holds nothing up. It passed one more run. |
| Sites are lost during a run's set-up again. Commands have 200 ms when a site is lost, and not 250. | Stricter. |
| The drill's and the simulators' gateways send a priority write's first repeat twice. | Fair. Only those with priority credentials do, as in the Go client. |

All 41 new or re-aimed planted bugs were caught, and so were healing's 16 others. "A replica whose disk hangs is present" passed healing's stories and 60 seeds at `b853a6e4`, since the new fence hides it. The story that came with `aafb04cd` catches it.

### Left from the review before

| change | verdict |
|---|---|
| O10's `hasRead` (`5c41166f`) | Only stricter. It goes by the parent's last positions, so it does not notice the loss of one that the parent later advanced or deleted. |
| The C simulator's 20 minutes, and its silent stream (`0452fc2f`) | Sound. The limit is shorter, and no real stream delivers bytes after a gap. |
| The split of `ops/config` (`ee732d58`) | No test or assertion was lost, by a comparison of 307 functions' bodies. `TestGoldenFiles` now builds its cluster by hand, so it no longer pins the defaults that `Create` chooses. |

### Consequences that a rewording had inferred

| page | by the code |
|---|---|
| Reading: after a rollback, a bare number can skip records. | True. `views.Table.Shared` accepts a number that the log has neither skipped nor doubted. |
| Expiry: the next call treats the command as expired. | True, but for one margin. The edge counts from the sending of its fetch, so an instant retry could still get the command, before its real expiry. |
| MQTT: after a return to a snapshot, a new message can pass for a repeat. | Too wide. It must equal the held message, and the page now says so. |
| Datagrams: a request that is dated in the future can be held back. | True. `seal.Guard` accepts it once its date is within 10 s. |

## The shorter guarantees of 0.7.0

A model that wrote neither version read `guarantees.md` at `78469861` against the shorter page, sentence by sentence. It made the repairs below, and nobody else has reviewed those.
P1 to P10 are word for word the same. No promise was dropped, and each of the 20 rows of the old table of conditions is still there, as a list item.

| change | verdict |
|---|---|
| P10 exempted the log's "largest holders", and then only those that "fill most of the log". The linked page had lost the threshold. | **Stronger than the code.** At 80% of the budget a credential is refused for a quarter of the room that is left (`budget/holders.go`), which is far from most. The old words and the threshold are back. |
| "An unanswered write that can have reached the old cluster is unknown" lost "around a salvage". | **Weaker,** to anybody who missed the heading. Restored. |
| An edge serves a revoked name until it "reaches one of them". | The same promise, but "them" could mean edges. Reworded. |
| A deadline's write could be "any time late". A lost name's condition read as a statement that disks "may be lost". | The same promises, hard to restate. Reworded. |
| The reason why an edge serves that name (it looks like an outage in which nothing was revoked) is gone. | No change of the promise. The sentence before the lists gives that reason for all of them. |

The same reading of the other pages found these statements false or too strong, and mended them:

- "An accepted will is always stored." A goodbye drops it. Only the limits do not.
- An edge closes an MQTT CONNECT whenever "the disk is full". It does so only if there is no room for that CONNECT.
- "`PublishAsync` returns at once." It waits while its queue is full.
- No trial of another primary is made "if the backups have the same bottleneck". Most such trials are only put off, for 20 s.
- A full disk's last three thresholds were given for any reserve. They count only the file system's.
- "Every version" applies an older log as its writer did. That is tested only of the newest.

## The last changes of 0.7.0

This review is by a model that wrote none of the changes from `4cdfc409` to `49ee1225`. It wrote the three repairs in bold, and nobody else has reviewed those.

**Read:** the changes to the guarantees, the page on security, the known issues, the simulator's existing files, the drill, and existing tests.
**Not read:** most new tests, the product's code, healing's oracle, the tests that moved to `ops/folders` (only their names were compared), and the audits in `bench/swarm/archive.go`.

| change | verdict |
|---|---|
| O10 accepts a lost record that the successor's positions have all passed. | Weaker than it needed to be: it would have excused a salvage that lost any position. **Now only MQTT positions may differ.** Seeds 4057 and 4076 of `archive,mqtt` still pass at `3ebbda38`. |
| A2 follows relistings, of which A1 asks no majority of readers. | A2 is as strict, and also checks where a part ends. The exemption was the product's: `archive switch` asked no replica. [It now does](bugs/archive-switch-asked-no-replica.md), outside the simulator. |
| The archive's volumes grow, a page has at most 48 rows, and the cache no longer grows. | As strict. The cache is smaller, and pages are about as large. |
| The model of the backup waits for its offers. A spoiled read with the right bytes counts as a read. | Sound. The first is for at most 2 s. |
| Shared members end later. The split's oracle decodes only submits. | As strict. Both checks were wrong, and no limit changed. |
| The story of pacing looks at all recipients. | Stricter. |
| The C meters' input is divided among their lives beforehand. | It hides nothing. Each line goes to one life, so any double is the library's, and fails the audit. |
| A local cluster is ready only once nobody is excused. | The test waits for what it asserted at once. Every other test now requires it too. |
| The test of a file system's reserve shrinks it twice. | As strict. That restores its precondition. |
| The drill reports no gap for a group without records. | Sound, since any failed or pending write brings the gap back. |
| The drill's time for "no power throughout" is a minute again, and the wake rate must recover in 5 s again. | Stricter. |
| Replies at a full interface have another order. Bursts of three pass without a slot. Senders are refused at 1 s. | The rules changed, and the tests follow them as closely as before. |
| An idle extra route between replicas is replaced after 3.1 s, and not 1.5. | Weaker, and documented. It carries nothing then. |
| The swarm repeats a write that was `Dropped`, where it stopped. | Sound. That is the protocol, and its audit is unchanged. |
| In a queue of over 1.5 s, a gateway is told `retry_later`, and a full edge may name 30 s. | Weaker in an overload, and [measured](naming-the-wait.md#the-cost): a lost answer can cost 22.5 s, and not 5. No check was eased. |
| An archived record may have a second copy. | A stronger promise. |
| A stolen spare can pose as a replica to operators' commands and backups. | A new exposure, for those who enrol one. Only a rotation ends it, as the page on security says. |

These came earlier, and had no review:

| change | verdict |
|---|---|
| The archive's theme has disks of at least 96 KiB. | Needed. With 48 KiB, 2 of 1,283 seeds of `archive,full-disk` failed, in which checkpoints alone took 43 and 71 kB. |
| A2 reads a pruned object that ends below the floor. | Narrow. A4 still fails the deletion of any other. |
| Sites are lost only after a run's set-up. | Lighter. No seed now has the outage of 24 s after which a consumer's doubled patience passed the limit. That delay was the product's. It has since been [mended](bugs/consumer-kept-an-outages-patience.md), and the fault restored. |
| The C simulator waits two hours for a pending write after its faults end. | Needlessly long. **It now waits 20 minutes,** and 12,000 stories pass. |
| It accepts *unknown* after a give-up, a salvage or a lost receipt, and for a write published before the device has met the salvaged cluster. | Sound. Without the last case seed 0 fails, so that is exercised. A write that runs twice always fails. |

Story 2956 of the C simulator failed. Its network dropped some bytes of a stream while the edge was down, and delivered the rest. **Such a stream now stays silent.**

At `b825012f`, 65 planted bugs were run: the new ones, the other bugs of the quick way, and some that were aimed anew. All were caught.

## From 0.6.0 to 0.7.0

This is an independent review, by a model that wrote none of the changes from `9cc0fc74` to `dd3c9628`. It wrote the repairs that are named below, and nobody else has reviewed those.

**Read:** the changes to `guarantees.md` and to the known issues, each hunk that changes a check of the simulator or a line of `rejoin.pml`, and most tests that lost an assertion.

**Not read:** `fences.pml`, the tests that moved with the commands, the broker's expectations that now depend on the format, and most new tests. The three seeds were not replayed.

### Promises

| weaker than in 0.6.0 | verdict |
|---|---|
| A very slow disk counted among P9's bad disks. | **It lost acknowledged writes,** with one old disk of three. [Removed](bugs/slow-disk-kept-the-cluster-down.md), and P9 is whole again. |
| A disk with read errors votes unsaved, and withholds what it does not know to be committed. | Sound within P9: it needs a real error, and counts as damaged. Beyond P9, what could be read of its log no longer counts. |
| Progress needs paths that carry full-size packets. | Not weaker. 0.6.0 needed them too. |

### The simulator

| change | verdict |
|---|---|
| `mayVoteUnsaved` | Narrow, now that it takes no stand-in. Only such a vote may offer less than its log. Three planted bugs were run, and caught. |
| Seed 780023453: a wholly unreadable disk is replaced. | As strict. That disk already counted as bad, and passing errors are left out. |
| Seed 780054315: more revocations are noted. | As strict. The restored log must hold the very command. |
| Seed 780059910: a subscriber's 10 s stand still. | Narrow. It does not apply if an MQTT position is the oldest, and it did fail the stalls below. |
| `fenced` moved from a sweep to a story. | As strict. The story passed with 40 random streams. |
| The story of dips has shallower dips, and a measured limit. | A guard against one planted bug, and no bound. It hides no regression that five runs could show: see the next table. |

| handovers in a minute of dips to | `9cc0fc74` | `dd3c9628` |
|---|---|---|
| 40% of the speed | 0, 3, 2, 3, 3 | 4, 4, 1, 0, 3 |
| a quarter | 2, 1, 2, 4, 5 | 3, 5, 5, 3, 3 |
| an eighth | 5, 4, 5, 5, 6 | 6, 4, 6, 5, 6 |

### Stories that depend on the random stream

Each ran with 40 streams, at both commits.

| story | failures, then and now | cause |
|---|---|---|
| `TestTwoStalls...`, `TestSmallWritesKeep...` | 11 and 16, at both | The story. It needs one replica to win twice. Without that line all 40 pass. |
| `TestBatchesThatWereReadBeforeASplit...` | 10, at both | The story. With a drawn keep-alive of 100 ms, its busy reader does not read as far as the split. It misses no record. |
| `TestAQoS2SubscriberGetsItsRecordsOnce...` | new, 14 | In 11 the subscriber did not have to wait. Three waited too long, which led to [a fault of the product](bugs/qos2-gateway-keeps-a-disk-full.md), now fixed. The story now ends its faults before the final checks, as seeds do, and then waits in all 40. |
| `TestALongFailureTimeout...`, `TestAClusterWithoutAPrimary...` | none | Their reported failures were not reproduced. |

### Expected failures that became limits

Most lie in a stock client, or come of two runs that look alike. These are choices, which a program could avoid at a price:

| limit | what would avoid it |
|---|---|
| An edge that crashes forgets two seconds of handshakes, so `retire` can shut out a client. The test now saves before it restarts, and so checks no such bound. | A sync before the first handshake of each old certificate is served. |
| A full store cannot be freed by a shorter `--keep`. | An object that holds room for one catalog. |
| A Kafka partition that never had a record is told of another's loss. Its test now requires that error. | Remembering losses by share. |
| After a change of authority, a standby needs a newer copy of the folder. | Carrying the key in an encrypted backup. |

None of them loses a record.

### Other tests

- **Backups:** as strict for one writer. With rivals, only the times that a writer has reported count. A missing copy of the catalog need not be named, but must change no time.
- **Kafka groups:** a repeat now counts only in the member that started after the commit. That is what at least once promises.
- **The broker's property test** allows a needless `truncated` only in formats that it did not run before, and only for a topic with released records.
- **Edges:** two tests went with the rule of doubt. The stories of lossy paths turn off random faults of UDP, so they do not cover both at once.
- **Older programs:** their tests went with the code that served them. The ledger's tests moved.

### Tests that are gone

A model that removed none of them compared the names of all tests at `9cc0fc74` and `8d985a78`, and the commit that removed each. It did not compare the replacements' bodies.

| of 81 names | what became of them |
|---|---|
| 55 | They were expected failures. |
| 18 | The same commit has a test of the same subject under another name. |
| 6 | They tested serving beside programs older than 0.6.0, and went with that code. |
| 2 | They tested the rule of doubt, which the tests of paths replaced. |

### Stories and the random stream

With six other random streams, 21 of the simulator's scripted stories failed at least once, and none on a check of safety. Most then miss a condition of their own set-up, or a limit that was fitted to one stream.
Two wait for a commit that their own filter of messages forbids when another replica is the candidate. One shows [a real delay](half-working-paths.md#light-loss-from-every-edge-to-the-primary). The rest were not traced.

## From 0.5.0 to 0.6.0

A model that wrote none of the changes reviewed them, from `d6833629` (0.5.0) to `7ddfc218`. It ran only the test of returning MQTT filters.

**Read:** every change to `docs/reference/guarantees.md`. Since `44b6f031`, the changes to existing tests, to `internal/lab` and to the journal. Before that, each hunk that removes or changes a line of a test, and the changes to each file of `internal/lab` that lost a line. `promisecheck` and the drill's audit have not changed.

**Not read:** most new test files and product code, golden data, and most earlier arguments in the journal. No seed was replayed, and no planted bug was run.

### Promises

| weaker than in 0.5.0 | verdict |
|---|---|
| A salvage's numbers lead an earlier successor's only if a folder or trace shows that salvage. | A regression, and a known issue. 0.5.0 failed with a wrong clock instead. |
| Unknown writes around a salvage now include those within a round trip of the new start, and a sleeping gateway's first after a promotion. | A wider condition. Two cases of an expected failure became a test that requires *unknown*. It shows two runs that look alike. |
| An edge may serve a name after a `credential revoke` that failed. | A new condition. The command has reported its failure. |
| kafka-python before 2.2 is not told of a loss if it can read several partitions. Nor is a later one with both `api_version` and `client_id`. | A regression, and a known issue. The error made it drop records. |
| A reader that began in format 4 can be stopped at a loss that it had accepted. | Passing checks became expected failures. In return it passes no later loss untold. |

### Checks

| weaker than in 0.5.0 | verdict |
|---|---|
| The simulator's 10 s for an MQTT subscriber's next owed record restart at each older record. | The old check was wrong. Each record counts once, and the whole wait has the same limit. |
| An entry that was only fetched counts towards a view's slowest commit. | Sound. It can raise the allowance, but such an entry's deadlines are now checked. |
| A simulated replica may stop with `ErrReopen` or `ErrDeviceFailed`. | Sound, now that each needs a read error in that run. |
| A shared subscription's record may come late on an ended connection. A discarded retained message is not owed. | Narrow. Both need a record that had gone. |
| Eighteen planted bugs moved from the simulator to unit tests. | Mended: the simulator [catches all again](#the-eighteen-planted-bugs). |
| CI no longer runs `TestLoopingDevicesDoNotDelayNewcomers`. | It could not fail on its limit then. Only a unit test guards the fix. |
| The test of reconnect storms also gives no verdict if a node waited for a processor. | On a busy machine it can miss a storm. |
| `finishRestore` passes `--without-names`. | Its callers cannot notice a needless refusal. |
| Tests of serving in format 4 are gone. | That format is no longer served. |

### Tests replaced since `44b6f031`

- **As strict or stricter:** suspensions, handshakes of a large fleet, `export`, `backup verify`, and kafka-go at a loss.
- **Ousted MQTT connections:** the old test forbade an open, which the cluster now refuses in format 6. Two tests cover the two halves.
- **Returning MQTT filters:** the passing test is at the exact bound, of 14 others with commands. With 15 it failed in five runs of five, as the known issues say.
- **kafka-python:** the test that no records come beside the error went with that rule, which had failed. The test with real interpreters skips unless `HARROWGATE_KAFKA_PYTHONS` is set. The project's own peer missed that failure, so CI now sets it, with four releases from conda-forge.
- **`--exec`:** one test went with the fix that was undone. The bug keeps an expected failure.

### Arguments since `44b6f031` that nothing more can be done

- **[Blind salvages](bugs/a-second-salvage-lowered-commit-numbers.md):** it holds for the command, with numbers of 53 bits. A later repair is left to try.
- **[kafka-python](bugs/kafka-python-dropped-records-beside-an-error.md):** it holds for a fetch from several partitions, if the account of that client is right. Its source was not read.
- **[kafka-go with its own id](bugs/kafka-go-passed-a-loss-below-the-earliest-offset.md):** no proof. It shows that one request looks alike, and not two whole runs.
- **[Forgotten filters](bugs/mqtt-forgotten-filter-repeats-commands.md):** no proof. The cluster sees the difference, and chooses a repeat over a refusal.
- **[Pipelines](bugs/exec-passed-records-left-in-a-pipe.md)** and **[clean bridges](bugs/mqtt-clean-bridge-dropped-commands.md):** failed attempts, and no proofs.

All of these are recorded as open.

### The eighteen planted bugs

This section is by the model that mended them. They had moved because only a rare seed caught each, and such a catch is lost whenever the draws shift.
The first 150 seeds caught four of the 17 that were tried. Each of the 18 now has a story that fails with the bug and passes without it.

| bug | why the simulator missed it | what catches it |
|---|---|---|
| A low MQTT tag is taken for a repeat. | Few clients both tag and shuffle. | A story, and 10 of 98 seeds of `-focus mqtt`. |
| A retained message is sent after its expiry. | Few seeds have retained messages with expiries. | A story, and 2 of 276 seeds of `-focus mqtt,clocks`. |
| A primary raises the limits only once. | With four topics, one rise was enough. | A story. Seeds with growth now write to 40 more topics, and seed 71 caught it. |
| The primary goes by its own memory. | Such small tables fitted nearly any memory. | A story, and now 10 of 117 seeds of `-focus growth`. |
| A listener that is behind is registered. | A valve that has lost every line reads unasked. | A story in which one line stalls, and another edge restarts. |
| A reader that missed a split has caught up. | The oracle asks only for the records from before the reader began. | A story that moves that moment past the split. |
| The feed serves the log from before a split. | Every such reader had a name, so its first answer came from a replica. | A story with a reader that has none. |
| A lagging replica fences the new worker. | The story's edge never asked the backup that lagged. | That story, with each backup in turn. |
| A lagging replica calls a new view lost. | A backup must miss a view and still look current. | A story of the same form. |
| A stale replica shows another cluster's position. | It needs an edge whose last barrier is older than the cursor. | A story, and seed 95. |
| An edge's id is given out twice. | Another rule parts two operators who ask at once. | A story, and seed 75. |
| A reader without a cursor is given the first group. | It was not missed, in its present form. | An older story, and seed 67. |
| A cursor of too few groups is accepted. | A second rule refuses the first read, so only the refusal's words changed. | The bug now passes both rules, and an older story catches it. The first form keeps its unit test. |
| A consumer follows a position that was made anew. | No oracle judged the advance itself. | A new check of every logged advance, a story, and seed 140. |
| Asking again does not renew a receipt's protection. | No gateway lost every answer for longer than a lease, among many others. | A story. |
| A gateway waits for a restored session's gap. | An idle gateway begins a new session, and all were idle before a restore. | A story with a write under way. |
| After a restore the old session takes a write. | The oracle accepts *unknown* there. | A story that requires *acknowledged*. |
| One dip of the rate is a new trouble. | No story's rate dipped on purpose. | A story that counts handovers. |

The seeds are those of the commits that were measured, and will shift. No story or new check found a lost or doubled record in the product.

**The count of handovers.** The first story allowed 4 in one minute of dips. Eight runs had given 1 to 3 without the bug, and 5 or 6 with it.
It failed as soon as the links between replicas changed, and was withdrawn. The present one has shallower dips, for three minutes.
Ten runs gave 4 to 8 handovers without the bug, and 11 to 16 with it, so the limit is 40 for four runs together.

Two things that those runs showed have not been traced:

- Six handovers in three minutes are more than the back-off alone should allow.
- When every link dips to an eighth of its speed for 150 to 250 ms, every 2 s, primaries give way as hindered up to 11 times a minute, though all share the trouble.

### The last changes

Read by a model that wrote none of them.

| change | verdict |
|---|---|
| The oracle for deadlines passes over a candidate that has not rejoined | Sound. It now asks of the candidate what it asked of the other voters, which is the documented rule. |
| The test of an MQTT session on a full disk also uses up the readers' turns | Sound. Its assertions are the same. |
| The story of a QoS 2 subscriber heals before its final checks | **Lighter.** It no longer changes filters during the wait, so the stall that this found has only a unit test. |
