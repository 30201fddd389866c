# Faults on real processes

The simulator replaces the sockets, TLS, files and signals. The tests in `test/` exist to run those, on one machine and
without root. All figures are from a 32-core machine that other work was loading heavily (load average 40 to 130).

## How to inject

These were chosen by reasoning; the alternatives were not built.

| problem | chosen | not chosen |
|---|---|---|
| lose unsynced data | Write through, and keep an undo log until the sync returns. It costs a read before each overwrite. | Holding writes until the sync: then `kill` would lose them too, and a restart that trusts unsynced data would never be tried. FUSE or `dm-flakey` need privileges. |
| silence after a power loss | Freeze the process, and kill it only at its restart. | A proxy that outlives the process: it puts a hop on every drill's critical path. |
| partitions | Hold bytes at the dialling end, the only one that knows its peer below TLS. | Dropping bytes, which corrupts a TLS stream and so looks like a close. |
| an old disk | Copy while it runs, then freeze and copy what changed. | Freezing for the whole copy, which makes every `old_disk` a long pause as well. |
| ports that survive a restart | Ports below the ephemeral range, each locked by holding a UDP port that stands for it. | Port 0: an outgoing connection may take it while its owner is down. Lock files outlive a crash. |

One guess was wrong. A cut connection first blocked its writer at once. Then a test of a primary cut off from its
edges passed with no fix in place, because a 10 s write deadline fired that a real socket buffer would have hidden.
With a 256 KiB buffer in the wrapper the test failed, as it should.

Ports still clashed, in three tests of one CI run, for two reasons.

- A cluster's locks went when it closed. A cluster made before it opened again drew 26 of 11,384 ports, and so had about a
  6% chance of taking one of its 26. Waiting for the port had been tried, and failed whenever the taker lived for a minute.
  A test now also holds a TCP port for each, which turns away new clusters and not the owner.
- The upgrade test had always run on the default ports, whose locks are shared with ports that others draw. It moved the
  release's addresses by replacing text in double quotes, and the files have single ones. It now checks the move.

## Can the tests fail?

The first run of 500 faults found no wrong answer, which says little until the suite has caught something.

| planted | caught by |
|---|---|
| the log's sync does nothing | both random clusters, the whole-cluster crash test and the failed-sync test |
| a restarted replica votes without rejoining | the three-holder test, with an old disk and with a damaged entry; not with an empty disk |

The audit and the linearizability model each have a test with six planted histories.

## What broke

No run lost, doubled, reordered or falsely acknowledged a write. Everything found was a loss of availability, of
fairness, or of a status field, and half were found by looking at times that no test asserted.

| symptom | cause | fix |
|---|---|---|
| All five replicas exited when their file systems filled. | Free space is polled every 100 ms, and a write met `ENOSPC` first. | A write waits for space, so a full disk is a stalled one (41cf046). |
| One gateway waited 4 to 5 s after a restart while the others took turns every few milliseconds. | A gateway with a backlog sends its next registration right behind its close. The edge's probe overtook the close, saw a takeover that needs no slot, and let it past the queue. So busy gateways did not have to yield. | The probe waits for the close (07caa6d). |
| Writes stopped for as long as the primary's own file system was full: 1,043 ms for a 1 s fault. | Nothing made it give way. | It hands over: 315 ms (42859aa). |
| Writes stopped for as long as no edge reached the primary. | Its peers still heard it. On a silent cut it did not even know that its links were dead. | It hands over (66656a7), and links carry pings (7937e66). |
| After a cold start a replica reported no digest until the next commit. | The checkpoint did not hold it. | It does now (161d98d). |
| `handover` failed, or waited out its timeout, just after the heir had been paused. | The heir was unready for a moment, and the command asked once. | It asks again. |

The wait of 4 to 5 s looked like the 5 s rule for taking over an idle session, and then like a retransmission timer
inflated by the outage. It was neither: a trace of the gateway's frames showed it refused five times running. With the
fix the slowest recovery in 800 faults was 0.8 s, where runs before it had 2 to 13 s, but the machine's load differed
between them. The evidence that counts is a scripted test that failed six times in six before.

## What each fault costs

`go test ./test -run '^$' -bench FaultCost -benchtime 3x`: 32 gateways, 4,000 writes/s, injection on, each fault
lasting 1 s. The longest gap between acknowledgements in milliseconds, worst of three, in two runs. With no fault it
was 11 and 6.

| fault | of the primary | of a backup |
|---|---|---|
| orderly stop | 12, 28 | 11, 13 |
| kill | 32, 21 | 12, 52 |
| failed sync | 11, 22 | 11, 14 |
| stalled disk | 18, 12 | 9, 7 |
| wipe, old disk or bit flips (worst) | 58, 61 | 19, 24 |
| pause | 162, 156 | 13, 12 |
| partition | 155, 156 | 11, 8 |
| power loss | 158, 209 | 11, 35 |
| full file system | 1,043 before the fix, 315 after | 11, 13 |
| deaf | 448, 455 | 17, 24 |
| cut off from the edges | the whole second, which is less than the links' 2 s timeout | 17, 9 |

Every node served again within 660 ms of a fault's end.

One pass (`1x`) at `a360809`, on a busy shared machine, with 4,000 writes/s and faults that last a second:

| fault | longest gap, primary | backup |
|---|---|---|
| none | 12 ms | |
| orderly stop, crash, failed sync, or a stalled, empty, old or damaged disk | 11 to 30 ms | 8 to 13 ms; stalled disk 103 ms |
| power loss, pause, partition | 153 to 161 ms | 7 to 12 ms |
| its file system fills | 335 ms | 77 ms |
| it can send but not hear | 512 ms | 99 ms |
| no edge reaches it | the whole second | 6 to 11 ms |

Every node served again within 210 ms of a fault's end.

## Thirty minutes without faults

The one run of [that drill](#thirty-minutes-without-faults-1) is of the first release (`c116a7f`), and **has not been repeated on a later version**. It had 20 cores of a 32-core
AMD EPYC virtual machine, with the simulator on the other 12:

| what | result |
|---|---|
| changes of view or status | none |
| audit | passed: 269,823,816 records, at 149,984 writes/s, with none rejected, unknown or pending |
| latency | p50 14 ms, p99 60 ms, worst 375 ms; p99 of the worst 10 s, 143 ms |
| longest gap in acknowledgements | 28 ms |
| each replica's peak memory | 204 to 212 MiB |

After 1,310 s the typical p99 of 10 s rose in one step, from about 45 ms to about 105. The simulator slowed by a fifth at the
same moment, so the likely cause is the machine's host. That was not traced.

## The rules as built

### How it is tested

| layer | finds | command |
|---|---|---|
| the simulator: production logic under a seeded network, disk and clock | rare interleavings | `go test ./internal/lab/sim` |
| real processes, scripted | what the simulator replaces: sockets, TLS, files, signals | `go test ./test` |
| real processes, random faults | the same, in combinations that nobody wrote down | below |
| the [drill](../docs/reference/drill.md): a fleet on bad links, with scheduled faults | faults at scale | `harrowgate drill` |

The scripted tests in `test/` cover every answer of the session table, recovery from each kind of bad disk, cold
start, replacement, bad input, isolation, and faults that other brokers and databases have shipped. In one, a write
is on three replicas only; one of them comes back without it while the other two are cut off, and the cluster must
wait. The tests check outcomes, not speed. One that fails keeps the nodes' logs and says where.

### Random faults

    go test ./test -run RandomFaults -v -faults 500 -clusters 10 -parallel 3 -seed 6500632 -timeout 12m

That takes about three minutes on 10 cores. On a small machine lower `-parallel` and use `-timeout 1h`. Cluster `i` draws its faults from `-seed` + `i`, and a failure prints
the command that repeats that cluster's schedule. The timing of real processes is not repeatable.
`-replicas 3` tests the smaller cluster. Plain `go test` runs 24 faults.

Each round is one or two overlapping faults on different nodes, most often including the primary, and one round in
five also crashes the whole cluster in their midst. No help is given but restarting what was stopped and the
documented replacement. Sixteen clients share ten slots, so sessions turn over all the time. Clusters with an even
seed have a 24 MiB disk and a trimmed log, so a replica that lags needs a checkpoint.

A run passes if:

- after every round all nodes serve and every gateway gets an answer, and no process has ended by itself;
- every write is acknowledged, and a consumer that read throughout saw each once, intact, in its gateway's order,
  with the commit number and offset of its reply;
- every replica holds those records, and all have the same state digest;
- the history of six HTTPS clients that race for the same request numbers in two shared sessions is linearizable
  against a model of the session table, by [Porcupine](https://github.com/anishathalye/porcupine).

### Thirty minutes without faults

A healthy cluster should never change its view. `harrowgate drill soak.toml --report soak.json` checks that, with this file:

```toml
seed = 1800
duration = 1800
warmup = 5

[[group]]
name = "soak"
count = 5000
start = [0, 2]
interval = 0.2666667
burst = 8
topics = 256
topic_skew = 1.0
depth = 16
rtt = [0.002, 0.01]

[[consumer]]
name = "audit"
```

It has been [run once](faults.md#thirty-minutes-without-faults), on the first release, and **not on a later version**.

### How faults are injected

None needs root. `internal/lab/local` starts the processes, and `internal/lab/fault` sits between a replica and its disk and
sockets.

| fault | method |
|---|---|
| kill, stop, pause | Signals. |
| power loss | Unsynced writes, creations, renames and removals are undone, wholly or by sector. The process is frozen until its restart, so peers hear silence. |
| partition, one-way loss | Bytes and closes are held back, as TCP does over a dead route, and arrive late. |
| old disk | A copy of the data folder at one instant. The replica is frozen only while the last changes are copied. |
| bit flips | In the files themselves, with the replica down or running. |
| failed sync | One sync returns `EIO` and loses its data; the next succeeds. |
| stalled or full disk | Writes hang, or fail with `ENOSPC` if they need new space. |

A power loss undoes only what the current process left unsynced, not what a killed predecessor did; the simulator
covers that case.

A production cluster cannot be reached by any of this. Only the hidden `drill-replica` command injects faults. It takes
its orders from inherited pipes, not from a socket, and refuses to start unless the cluster's authority was made for
drills. That mark is signed into the authority's certificate, and only `drill` and `init --drill-only` set it.
