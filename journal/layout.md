# The layout

## The problem

At `0f406fd`, `internal/` was 26 flat folders that mixed the product with its test tooling, and seven hand-written tests checked imports.
The edge's core was one struct with 73 methods, which asked each connection what protocol it spoke. Datagrams, fair queues and a new
read path were all about to be added to it. Tooling was 37% of the code outside tests, and some of it was written two to five times.

## What was done

| commit | change |
|---|---|
| `053c868` | Folders by tier: `proto`, `replica`, `edge`, `gateway`, `ops`, `base` and `lab`. One depguard configuration replaces the import tests. It moved 479 files, and changed no public path or command. |
| `ac6a3dc` | The edge is split into the side that faces clients, the uplink, and a package for each door. A door declares its limits as `Terms`, and the core knows nothing else of it. |
| `fb362ff`, `b95adc6`, `80c2505` | The log reader and the encoding of answers leave `broker`, and formatting a disk leaves `config`. |
| `f83c9fd` | Scripts with expected traces for an election, a rejoin, a cold start and a repair. |
| `b19c2ec` | The edge no longer copies the order in which backups pass entries on. Each replica announces a load, and `internal/proto/balance` is the one rule that reads it. `vsr` counts readers, and knows nothing of edges. |

The split was tested by the next change: the datagram door was added as new packages, with its own `Terms`.

A barrier has its own command from format 2 on. In format 1 it is still a close of a session that cannot exist, because a new edge must be able to
prove "caught up" to replicas that have not switched yet. `wire.Barrier` is the only place that knows.

## Tooling: merged or kept apart

| was | now | why |
|---|---|---|
| Two epoll loops, and a third wanted by the client | One `descriptor.Poller` (`8d56605`) | |
| Two clusters in memory, each with its own log | `internal/lab/standin`: a primary, and a cluster built on it (`30b7a4d`) | They differed only in their clock and in which frames they took. |
| `bench/edgeload`, `bench/socketfloor` | Removed in `e844eec`; both are in `0f406fd` | `bench/peers` took over the HTTPS load. |
| The drill's fleet, `bench/peers`, the load in `test/` | Kept | The first is open loop over emulated links, and keeps only digests. The second must drive other systems in the same way. The third keeps every outcome, to name the write that went wrong. |
| The drill's audit, and the one in `test/` | Kept | One compares digests from many machines. The other compares whole records in memory, in a tenth of the lines. |
| The promise check's encoder, load, rig and verifier; the simulator's oracle | Kept | They are worth something only because they share no code with what they check. |
| `internal/lab/local`, and the process starter in `bench/peers` | Kept | The second only starts other systems' servers. Harrowgate's are started by the first. |

A search for runs of six or more repeated lines then found one piece of product logic written twice, the client's and the consumer's wait
for a change, which is now shared. The rest were imports, lists of constants, test set-up, and examples that must each stand alone.
`deadcode` found one unused function, and two that only tests called.

## Types for numbers

Session, commit and request numbers had their own types in `session`, and were `uint64` everywhere else. `wire` now names the same three
types, and they run from the frames through the edge, the log and the client's core (`24b7a35`).

| option | why or why not |
|---|---|
| Types in `wire`'s structs alone | Every use would convert to `uint64` at once, and nothing would be checked. |
| Three more types, apart from `session`'s | The broker would go on converting between two names for one thing. |
| Aliases of `session`'s, carried as far as the numbers flow | Chosen. `wire` imports `session`, which needs only `flat`. |

The `client` package's fields stay `uint64`, so that programs keep compiling. So do the operator's JSON and the audits.

The change touched 173 files, so a throwaway program made it. It gave each `uint64` in the source an identity, followed assignments, calls and comparisons
outwards from the frames' fields, and added a conversion where two kinds met. Its first run made checksums, tags and counters into commit numbers, since
they pass through the same encoders' lists. Those had to be excluded by name. The types found no bug. They do show each place that relies on a session number
being a commit number, which now needs a conversion.

## Words

`settle` had four meanings, `outbox` and `lane` three, and `ticket` and `verdict` more than one. Each keeps the meaning in the [glossary](../docs/internals/glossary.md), and the
other uses were renamed (`4a87e6f`), as were `flying`, `wary` and `stirred`.

## Size

Lines of Go, with comments and blank lines. Tooling is `internal/lab`, `bench`, `promisecheck`, and the drill's and simulator's commands.

| | product | tooling | tests |
|---|---|---|---|
| `0f406fd` | 28,656 | 16,936 | 18,191 |
| `053c868`, the move alone | 28,656 | 16,936 | 18,086 |
| `2830aef` | 49,357 | 21,905 | 28,915 |

**The aim was less code than before, and it was missed.** The move saved 105 lines, and the edge's split added 569. The rest of the growth came with
format 2: yielding, datagrams, deadlines, fair queues, kept records and the index. Tooling fell from 37% of the code outside tests to 31%, only because the product grew faster.
The edge's core has 28 methods, where it had 73. The layout's effect on speed was not measured by itself.

[A second attempt](less-code.md), after `8c068cd`, also missed.

## The rules as built

### Packages

A package marked *core* does no I/O. Its caller gives it the time, randomness and messages, so the servers and the
[simulator](../docs/internals/simulator.md) run the same code. `.golangci.yml` enforces that, and keeps the lab out of the product.

| tier | package | job |
|---|---|---|
| public | `client` | The Go client: sockets and goroutines around `internal/gateway` |
| | `session` (core) | The client table and its receipts. It can sit under any replicated log. |
| `internal/proto` | `wire`, `seal`, `mqtt` (cores) | Frames and log commands; datagrams and their tickets; MQTT packets |
| | `rule` (core) | What each [cluster format](../docs/reference/formats.md) changed, as named rules |
| | `pki`, `balance`, `cursor`, `recordline` | Certificates; which backup serves a read; a reader's place, as text, as it moves and as groups split; a record as a JSON line |
| | `renewal` | The messages and rules by which a device gets a new certificate |
| | `commanding` | Dividing a fleet command into parts, and the calls that the Go client and HTTPS share |
| | `question` | [Questions about the fleet](../docs/reference/questions.md): their forms, which replica to ask, and what the answers mean |
| | `shrink` | Compressing the large answers of an edge's feed |
| | `kafka` | Kafka's frames, versions and record batches |
| `internal/replica` | itself (core) | One replica: it joins replication to the broker, and takes edges' batches and reads |
| | `vsr` (core) | Replication: views, rejoining, catch-up, repair, checkpoint transfer |
| | `clock` (core) | A replica's knowledge of the cluster's [clock and date](../docs/reference/deadlines.md#clocks) |
| | `health` (core) | Each replica's [health](../docs/internals/health.md): who leads, who relays, and how fast background work goes |
| | `broker` (core), `answer` | The [state machine](../docs/internals/architecture.md#the-state-machine): it decodes commands, runs them against its tables, and keeps the verdicts; its answers as frames |
| | `archived`, `coldlog` (cores) | The list of volumes in [the archive](../docs/internals/archive.md); proving and reading them |
| | `topiclog` (core) | The state machine's topics, named positions, holds and retention |
| | `limits`, `lineage`, `dates`, `revocations`, `tags` (cores) | Its limits; its restores and skipped commit numbers; its clock and deadlines; revoked certificates; each credential's last tag |
| | `apply`, `checkpoint` (cores) | What those tables share: the running entry and command; the sections of a checkpoint |
| | `mqttsessions` (core) | The state machine's MQTT sessions: connections, packet ids, tags, subscriptions and expiry |
| | `presence`, `retained` (cores) | The state machine's MQTT wills, and the edges' leases that tell when connections have ended; its retained messages |
| | `fates` (core) | The state machine's [fleet commands](../docs/reference/fleet-commands.md): their recipients, and which of those an edge may give the payload |
| | `offsets` (core) | The state machine's [Kafka offsets](../docs/reference/kafka.md#offsets): what each consumer group has committed, and what has been fetched |
| | `tagruns` (core) | Which tags a gateway has stored, in 12 bytes |
| | `views` (core) | Which view gave out each commit number, and so whether a reader's place is of this history |
| | `capacity` (core) | How far the [limits grow](../docs/reference/settings.md#limits-that-grow), and what hardware a fleet needs |
| | `budget` (core) | How full a disk is, and which commands a [full disk](../docs/internals/replicas.md#disk-budget) still takes |
| | `logread` (core), `logindex` | Records from the log, for many readers in one pass; the index by topic |
| | `fetches` (core) | Which reads of the log run, and when |
| | `directory` (core) | The facts that concern the whole cluster, and the carrier that brings them and revocations from the other groups |
| | `healing` (core), `spareserver` | [Healing](../docs/internals/healing.md): when and where a lost replica is rebuilt, and a spare's process |
| | `moving` | The follower, which brings the committed log to a replica's new machine or to a new lineup |
| | `lineup` (core) | When a group passes to [other replicas](../docs/internals/lineups.md), or [splits](../docs/internals/splits.md) |
| | `grant` (core) | How much each edge may send, by the delay of the pipeline |
| | `store` | Log segments, checkpoints and the meta record |
| | `blocklist`, `past` | What a replica keeps outside its log: revocations; consumers' names, and whether its data folder is a copy |
| | `replicaserver` | The process: sockets, lanes and the operator's interface |
| `internal/edge` | itself (core) | The side that faces clients: rights, throttling, order, the queue, admission |
| | `uplink` (core), `links` | The side that faces the replicas: following the primary, and batches; its connections |
| | `reads` (core), `reading` | Serving readers: the feed, scans, waking listeners, and the proof of "caught up"; its connections |
| | `streamdoor`, `httpsdoor`, `datagramdoor`, `datagrams` (core), `mqttdoor`, `mqttconn` and `mqttlease` (cores) | The doors, which hand typed requests to the core |
| | `signing` | Holding devices' requests for certificates until the signer answers |
| | `lines`, `recall` | Listeners' TCP connections, which carry sealed datagrams without TLS; their addresses, by which a restarted edge calls them back |
| | `kafkadoor`, `kafkagroups` (core) | The door for [Kafka clients](../docs/reference/kafka.md); the coordinator of their consumer groups |
| | `accept`, `polled`, `upload`, `hub`, `groups`, `edgeserver` | Handshakes; TLS connections without a goroutine for each; room for large requests; the lock around a core; the cores of all groups, and the positions that expired MQTT sessions leave in the first; the process |
| `internal/gateway` | itself (core) | One client: registering, retrying, taking turns, using receipts |
| | `route`, `consumer`, `listen` (cores), `outbox` | Which edge and transport to use, and when to repeat; one consumer; how it is woken; the durable queue |
| `internal/cli` | itself | What the commands of `harrowgate` share: the operator's folder and connections, flags, output |
| | `clusterstatus`, `credentials`, `placement`, `recovery`, `consume`, `fleet` | The commands: `status`; certificates; making, moving, resizing and splitting; backups and restores; reading; writing to gateways. The rest are in `cmd/harrowgate`. |
| `internal/ops` | `config`, `folders`, `registry`, `layout`, `datadir`, `admin`, `edges`, `issuing`, `revoking`, `resizing`, `splitting`, `salvage`, `telemetry`, `namelist`, `publishing`, `consuming` | The configuration files; making nodes' folders; records of credentials; rules for hosts and sites; a new data folder; operators' requests; adding and removing edges; issuing and revoking credentials; resizing and splitting a group; going back in time; metrics; lists of names; publishing lines; what `consume` and `sink` share |
| | `signer`, `rotating`, `standby` | Deciding renewals and enrolments; replacing the authority; nodes that follow a backup, and their promotion |
| `internal/backup` | itself, `catalog` (core), `bucket` | Copying the log to a [backup](../docs/internals/backups.md), and reading that; what it holds and may delete; folders and S3 |
| `internal/archive` | `blocks`, `volume` (cores) | A stretch of the log in a store, [readable at random](../docs/internals/backups.md#volumes) |
| `internal/sink` | `postgres` | Copying records into a table, with their cursor |
| `internal/base` | `vfs`, `flat`, `braid`, `descriptor`, `dial` and others | Files, tables without pointers, interleaved streams, sockets, every connection by name: nothing that knows the broker |
| `internal/lab` | `sim`, `speedsim`, `drill`, `promisecheck` | The [simulators](../docs/internals/simulator.md) of promises and of speed, the [drill](../docs/reference/drill.md) and the [promise check](../docs/internals/promises.md) |
| | `local`, `fault`, `scenario`, `standin`, `mqttclient`, `eventqueue` | A cluster of processes; its injected faults; scenario files; a cluster in memory for unit tests; a bare MQTT client; the simulators' events |
| | `largefleet`, `pgtest`, `s3test` | Benchmarks of a replica with ten million gateways; a PostgreSQL server and an S3 server for tests |
| | `knownbug`, `slow` | Marks for the tests of open bugs, and for those that `-short` skips |
