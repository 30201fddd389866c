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
