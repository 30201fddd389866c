# An edge that lags passes its gateways on

## The problem

In `bad-day` one edge runs for 5 ms in each 100. [On separate machines](thirty-machines-without-the-collapse.md) that made the worst 10 s of both builds: a p99 of 844 ms, and 1,114 with 0.7.0.
The edge still read every datagram, and answered each with `Held`. So its gateways stayed, for a mean of up to 3.4 s, while the nine other edges answered in 20 ms. They took ten seconds to drift away.

The limit is one timeout more than usual: about 300 ms on those links.

## The rule

The primary already knows how long writes have waited at each edge, and what each carries. An edge **lags** if it has had a queue for 100 ms, while most bytes come from edges that have none and that each carry more.
A full pipeline cannot give that sign, since it is shared evenly. The grant tells the edge, which then ignores a waiting cohort's new writes, once for each gateway. Gateways need no change.

## Options

| option | why or why not |
|---|---|
| Say `CutOff` in place of `Held`, and keep the write | Not built. Each such write would be logged twice, and the starved edge would still spend its time on it. |
| Let the edge judge by its own late ticks | Not built. It misses a thin link, and on a machine that is starved as a whole every edge would send gateways round. |
| The median edge has no queue | Not built. A herd in one region fills the pipeline through a minority of edges, whose gateways would then try them all and dial. |
| **As above** | A gateway with one address pays one timeout more, in a queue that is already over 50 ms long. |

## Measured

In the simulator of speed, with ten edges and 105,000 writes a second, one edge's link was capped at 2 MB/s for 15 s. The p99 of the worst 10 s went from 10,898 ms to 571. With six edges, each of which has more to give up, it went from 7,852 to 2,416.
What is left there is the queue that had formed before the edge was told. Priority commands at that edge still wait, for about 0.8 s, since they are never ignored.

On real processes the change ran in turn with the commit before it, on an idle machine of 32 cores. That was `drill bench/scenarios/slow-edge.toml --scale 0.4 --edges 4`, cut to 22 s, with the edge running for only 1 ms in each 100. Every audit passed.

| the worst 10 s | before | after |
|---|---|---|
| live gateways' p99, s | 3.38, 2.33, 2.33 | 2.23, 2.00, 2.10 |
| their longest wait, s | 4.7, 7.6, 6.8 | 3.4, 3.2, 3.4 |
| priority commands' p99, ms | 332, 311, 307 | 340, 311, 315 |
| their longest wait, s | 1.1, 0.6, 0.6 | 2.4, 0.9, 1.5 |

**That is a small gain,** and priority commands' longest wait is worse. In all six runs the drill was 5 to 7 s behind its schedule at p99, which is about what its first dials take. We think that so starved an edge needs seconds for the queue that formed before it was told, but did not trace that.

On separate machines, that window of `bad-day` then had a p99 of 373 ms. The edge ignored 1,700 writes, its queue stayed under 0.4 MB where it had been 5, and its mean wait under 0.4 s. That is one run, on quicker machines, and with other changes.
