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
