# Making 300,000 real clients fit a machine

## The problem

`steady` is 300,000 TLS connections, 15,000 handshakes a second during its ramp, and then 430,000 messages a second, each held back by an
emulated link. On one machine the drill shares the cores with the cluster, so whatever it wastes is charged to the product.

The first full-scale run made 10,500 writes a second. It had 2.3 million failed dials for 330,000 connections.

Unless said otherwise, figures are single runs of `steady`, cut to 40-50 s, on a 32-core AMD EPYC virtual machine that ran nothing else.

## What was in the way

| cause | how it showed | change | effect |
|---|---|---|---|
| The edge dropped handshakes that had waited 250 ms for their peer, after doing its half | The failed dials | The edge waits longer once it has answered; a shard has 64 handshakes under way | Scale 1: about 110,000 failed dials |
| A timer and a goroutine for every message | Scheduler time in the profile | One timer for each millisecond (`21e1fc0`) | Scale 0.5: shards 505 to 432 CPU s, p99 5.6 s to 123 ms. Worse at 0.75 and 1, through the next row |
| A saturated Go process runs its timers but hardly its poller | Throughput fell to 2,000/s with every core busy, the table full and the edges idle | Shards poll their own sockets each millisecond, on one processor (`2393ff3`) | Scale 0.5: shards 583 to 436 CPU s. Scale 0.75: 2.1 to 3.9 million writes acknowledged |
| Linux searches all even ports before any odd one | A stall at the end of every ramp, whatever the scale: each edge had just passed 14,000 connections | Dial loopback from 64 source addresses (`0f4b3ab`) | 17,000 dials to one edge: p99 1.9-3.6 s to 0.12-0.43 s (three runs each, shared machine) |
| A handshake's last step queued behind all newcomers at the edge | 178,000 connections for 150,000 gateways, with no failed dial | Finishing handshakes go first (`26f7c24`) | 12,000 gateways in 3 s: 14,100-15,800 connections to 12,000; p99 7.9-9.6 s to 4.7-5.5 s (three runs each, shared machine) |

The poller's starvation is inferred from the profile and from how Go schedules; it was not isolated from the change to one processor.

The port search was the wrong guess that cost most. Three rounds of measurements blamed handshake cryptography for a stall
that came at the same number of connections per edge each time, and the first comparison of the two timer designs was useless because
both sides hit it. The clue was that halving the scale did not remove it: the number of edges halves too.

## Where it stands

At `0f4b3ab`, before the last row above:

| scenario | writes/s | cores busy | result |
|---|---|---|---|
| `pipeline`, scale 1 | 149,500 | 12 | p99 1.23 s, as at scale 0.1; the drill 2 ms behind |
| `steady`, scale 0.5 | 75,000 | 20 | p99 126 ms in the worst window (195 ms for controls); longest wait 11 s, left over from the ramp |
| `slow-links`, scale 0.5 | 75,000 | 20 | p99 1.26 s (1.54 s for controls); longest wait 7.5 s |
| `evicted`, scale 0.4, full length | 54,000 | 17 | 9,494 evictions; 37,844 writes settled by receipt; none unknown |
| `steady`, scale 0.75 | 112,600 offered | 28 | Still catching up with its ramp after 50 s: p99 5.6 s |
| `steady`, scale 1 | 89,500 of 150,000 | 32 | 1,861 writes pending after a 20 s drain |

Every audit passed. So one such machine carries about half of `steady`. A write costs about 260 us of processor in all, most of it in the shards
and edges, and in their profiles the largest item is the kernel's TCP send path: three messages a write, each on a cold socket. `pipeline` moves twice
the writes on fewer cores because it needs 0.22 messages a write. Carrying many gateways on one connection would fit scale 1, but would
leave out the cost that edges exist to bear. Full scale takes several machines.

## Still open

A gateway that loses its greeting doubles its wait each time. In `evicted`, with 10% of replies lost on 0.4-1.2 s links, the unluckiest of 16,000
waited 57 s, probably for that reason.

## The default drill's minute

Compiling from an empty build cache takes 37 s on two cores, more than half of it the standard library. With a twelve-second scenario,
`go run ./cmd/harrowgate drill` took 60.2 s beside other work, so the scenario is eight seconds.

## Huge pages

After all that, the profile of scale 1 was flat: one-line accessors took half a percent each, and zeroing new pages 7%. That is cold
memory under nested paging, not work. The Go heap was on small pages because the machine gave huge ones only on request. Nodes and shards now ask for them
(`5f7c27c`). Single runs of `steady` at scale 1 cut to 60 s, with other light work on the machine:

| | writes/s arriving at 40-50 s | idle then | p99 after the warm-up |
|---|---|---|---|
| small pages | 117,000-151,000, with a backlog | 1% | 23.6 s |
| huge pages | 150,000, caught up | 16-20% | 2.75 s, nearly all from the ramp |
| and `GOGC=400` | still catching up | | 10.9 s |
| and the shards' heaps touched beforehand (beside a build and a benchmark) | 125,000 | | 16.4 s |

We expected less collecting to help. It made the heaps larger, and first touching memory costs more here than collecting it. Touching
it beforehand was not shown to help, and was not kept.

That was not enough. Of six full-length runs at scale 1 (`3dac03f`), none caught up for good, and two ran out of drain; see
[Performance](released-figures.md#300000-gateways-on-one-machine). The 60 s run above was too short to show that.
