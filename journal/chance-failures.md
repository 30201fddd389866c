# Tests that fail by chance

One test failed once in CI after passing many times. The suite starts several hundred processes, and a replica suspects its primary
after 150 ms, so any test may meet an election or a slow commit that it did not plan. Repeating the suite finds such tests slowly:
in runs as loaded as CI's, none failed.

## Finding them

| pressure | what it showed |
|---|---|
| 32 tests at once on a share of ten cores, every node with 32 threads | 12 failures in one run. Four were one fault of the rig, two another, and one a wrong test. The rest took stalls of over 2 s. |
| The same with 12 at once | The wrong test again. |
| Stalls on purpose: about every 3 s, the primary, an edge or every node was stopped for 200-400 ms | Most of the findings below, in runs of ordinary length. |
| Two cores | Nothing. |
| One dial in four delayed by up to 120 ms, through an overlay of Go's `net/dial.go` in `GOFLAGS` | Two failures in its first run, where two plain runs at a load average of 50 to 80 had none. |

The stalls were a goroutine that `local.Launch` started, added with `go test -overlay`, and calling `Node.stall`.

## Causes

| what failed | cause | change |
|---|---|---|
| A replica found its port taken | The harness probes a port by listening on it. A child forked meanwhile, for another test, held that socket until its exec. A test of this failed 20 times in 20. | The probe holds `syscall.ForkLock`. |
| `handover --to N` | An election at the same moment chose a third replica, and the command gave up. | **Product:** it asks the new primary. |
| 75 of 300 gateways dialled in an outage, while no edge stalled | After a late tick, backups wait up to 2 s before they complain, and told edges all that time that they had a primary. An edge blames itself after 1 s. | **Product:** a backup vouches for its primary only for 0.5 s after a beat. |
| 40 to 339 dialled, while edges stalled | A gateway dials when its edge is silent for 150 ms, by design. | The test tries another cluster only if its own process was stalled as long. A first version watched the edges, which would have excused an edge that stalls itself. |
| The babbler was never throttled | It waited for each answer. A request costs 20 ms of allowance, so where a commit takes that long it was not babbling. | It repeats 16 at a time. |
| `status` did not name the expected cause | It was reporting an election. | The tests ask again only if the view has really changed. `status --wait` must fail every time. |
| The tests' own gateway got `busy`, an unasked pong, or `replayed` for a first write | All three are in the protocol. | It redials, skips the pong, and takes `replayed` only if an edge has resubmitted. |

## Keeping one primary

`./test`, `./examples` and `./client` ran twice, 32 tests at once and at low priority, on 32 cores that other work also filled: the load average reached 480 in the
first run, and 730 in the second. The figures are from the replicas' logs, for the 126 clusters whose tests restart no replica and ask for no change of primary.

| `failure_timeout` | clusters whose primary changed | changes | of which handovers | failed, of all tests |
|---|---|---|---|---|
| 150 ms, the default | 37 | 147 | 145, of which 143 because writes queued | 1 of 555 |
| 10 s | 1 | 1 | 1, back to a group's preferred replica | 2 of 559 |

So silence was not the cause: replicas already stretch that timeout when they are kept waiting. The primary gave way because writes queued, as they would have for any other.
Two runs say nothing about the rate of failures.

| option | verdict |
|---|---|
| Set `vsr.Config.Suspect` from the file | Not built. It is the unit of some thirty waits, among them a deadline's grace, the candidates' turns and the pace of retention, so tests would have run another product. |
| Lengthen the time for which a peer counts as live | Tried in the simulator. A primary whose backups had frozen took them for fit heirs, and left its view after 0.45 s. |
| Lengthen only the waits that end a view by silence | It would have prevented at most 2 of the 147. |
| Those, and the time for which a primary must be slow or unfit | Chosen. About 120 process tests use it, through `startCalm`. Those that stop a node or restore a disk are fault tests, and keep the default. `local.Options` refuses it together with injected faults or a pause. |

`TestALoadedClusterWithDefaultTimeoutsKeepsItsPrimary` fails on the needless election that `startCalm` would hide. It passed eight runs side by side at a load average of 80, and fails if the primary is paused for a second.

The first run's failure was a `status` that met a handover and said `NO PRIMARY`. A user's check would have failed too, so `status` now gives a change of view 2 s to end.
A third run, with the long timeout, failed once in 561. A first `start --without` had reached only one of two replicas. The second try completed the leave, and then reported as a refusal
that the cluster had a primary. That too was the product's fault, and is fixed.

## Wrong guesses

- **That a busy machine changes the primary through the 150 ms of silence.** Nearly every change was a handover.
- **That a flood of one request is the surest babbling.** The edge drops copies of a request in flight and reads the connection slowly, so the
  sender is hardly ever told to retry later. That test failed 9 times in 10.
- **That an election nearly always turns `applied` into `replayed`.** One of 18 runs met it, each with eight stops of the primary under
  continuous writes.
- **That `GOMAXPROCS=32` imitates a 32-core machine.** The nodes inherit it in place of their share, which is 6 there.

## What remains

A stall of 2 s or more still fails some tests: an operator's question to a node times out, and leases of 3 s run out.

By their arithmetic, two tests need commits to take under about 240 ms. Both failed in the second run above, at its highest load; the commits were not timed. `TestThrottledListsTheBabblerAlone` cannot
then repeat fast enough to be babbling. In `TestHandoverUnderLoad`, as in any test under load, a gateway with a window of one must store its queue of 256 writes in 60 s.

`TestSlowPrimaryGivesWay/network` failed in one whole run of version 0.5.0 on a busy machine: the primary ran at its cap for 60 s and logged no shortage. [A later trace](measured-limits.md) found a cause that fits. With that fixed, 40 runs of 40 passed on a busy machine.
Run 25 times each, side by side on four busy cores, it failed once at `c38d5cd4` and never at `0e60bc69`. `TestSlowPrimaryGivesWay/disk` did not finish its writes once, at a load average of 700.

Two more failed in a run of 0.7.0 at a load average of 200, and both tests were wrong. In a drill, every cancellation overtook its command, so no fate was `cancelled`. And by its refused commit, a Kafka fetch on a read that was already open had ended before a record that was just stored.

Two later ones were the harness's. Tests killed `up` a minute after its start, whatever they were waiting for; now each wait has that bound.
And a local cluster counted as ready while its primary still excused a replica that had been paused, and had yet to hear of its fence.

Three failed in one whole run at a load average of 200 to 1,000. One was [the client's fault](bugs/third-dial-had-one-second.md). In the other two, one write after another took about 0.3 s each.

- `TestSplitsRestoresSalvagesAndStandbysShareTheArchive` waited 60 s for a volume to be pruned, and wrote 40 records in each round of that wait. The edge's log shows five rounds, 11 to 15 s apart. Replicas keep a quarter of their budget, so the floor trails by about four rounds: it was 165 commits and 4.3 MB behind, against 150 to 200 and 4.2 to 4.7 MB in a run with a pause of 3 s in each round. That run pruned its first volume in the sixth round. So the test had counted its own writing against the wait, and now does six rounds first. It also overlooked a volume that was stored between two rounds.
- `TestSlowPrimaryGivesWay/processor` had its change of primary, and then failed to store a gateway's queue of 256 writes, with a window of one, in 60 s. That gateway sent 236 frames, of which 14 were repeats, over two connections, and was never refused. Two more primaries gave way as "kept from running" after the fault had been undone, and the last one called backups lagging about 25 times in 40 s. That is the limit of 240 ms a commit from above. The test is unchanged.

`TestAHoledDiskIsSalvagedThoughOlderRecordsAreInTheArchive` failed once in five runs, before its first fault. It waited for four volumes that were offered and not proved, and wrote without pause meanwhile. The backup lagged until the disks were nearly full, so each volume was proved at once. Writing only once the backup had caught up then failed in most runs on an idle machine: four such volumes exist only for a moment, after a burst. The test now waits for one, and hides the store, so that none is proved before the replicas are killed. In eight runs of eight, one or two stayed unproved.

`TestAGiveUpTakesNoEntriesOfAGrandparentForLost` failed in about one run of twelve, when the command gave up only the hidden object and did not refuse. A first guess, that the volume had no other object, was wrong, and for a while the test accepted both outcomes. The backup had [stored the log again](weaker-checks.md#two-tests-of-the-archive) in those runs.
