# The target's table, run as one system

Vouchers, growing limits, packed tables, the cheaper edge, the pace, light listeners and fleet commands were each built and measured apart. This page has the first runs of them together, with default settings.

## Runs on a shared machine

Each row is one run of `harrowgate drill SCENARIO --warm --scale S`, at low priority on a 32-core AMD EPYC with a load average of 10 to 85. Every write was acknowledged, and every audit passed.
The p99 is that of the worst group's worst 10 s. `all-at-once` and `blackout` are in `bench/target`.

| run | scenario, scale | writes' p99 | longest gap | commands heard, p99 | drill late, p99 | what it showed |
|---|---|---|---|---|---|---|
| 1 | `ten-million`, 0.05 | 377 ms | 150 ms | 193 ms | 13 ms | |
| 2 | the same with an earlier peak, 0.1 | 590 ms | | 283 ms | 56 ms | |
| | and then 5 s without any power | 10.8 s | 7.9 s | 39 s | | Nothing woke a listener again. |
| 3 | `power-cut`, 0.1 | 705 ms | 178 ms | | 128 ms | The consumer of alarms was 6 s late. An edge peaked at 8 GiB. |
| 4 | `all-at-once`, 0.1 | 3.7 s | 628 ms | 2.1 s | 2.8 s | Five shards are too few. The primary gave way three times in a second. |
| 5 | the same, under a profiler | 2.2 s | 134 ms | 1.3 s | 1.4 s | |
| 6 | the same with seven shards, and two groups of three | 487 ms | 170 ms | 942 ms | 143 ms | |
| 7 | `blackout`, 0.1: 4 s without power | 15.2 s | 9.8 s | 5.9 s | 7.7 s | Every gateway that is awake dials. |
| 8 | the same, with certificates made on demand | 12.2 s | 8.6 s | 5.5 s | 5.2 s | |

- **Deaf listeners (run 2).** All three edges forget a listener in a power cut. The answer to its next write now has it register again (runs 7 and 8). One that never writes waits for its keep-alive.
- **The late consumer (run 3).** It was idle at the lost site's edge, where it allowed 2 s for its read and 5 s for a cellular link. It now allows 0.75 s if its handshake took under 100 ms. A unit test shows 2.75 s in place of 7. The drill picks that edge by chance, and has not shown the gain.
- **8 GiB (run 3)** was a buffer that asked for huge pages, which Go sometimes cleared. It is gone.
- **Dials after a power cut (run 8).** While replicas replayed their logs, each edge made about 500 handshakes a second. Those ended 3 s after it had its ticket keys. The drill held back 35,000 dials, so a real fleet would be harsher.
- **Giving way (run 4)** took 20 to 80 ms each time. I took the busy machine for its cause, and did not trace it.

## Runs on a machine with nothing else

These alternated two commits on `all-at-once`, cut to 20 s and 8 s of drain, with `--edges 6`. c33f10ec has no fleet commands, plays only 4,000 listeners, and had 20 s for its first writes in place of 45.
Each scale was run once. The virtual machine waited for its host for 6 to 271 processor-seconds in a run, most in the second cell.

| scale, peak | c33f10ec | 43600617 |
|---|---|---|
| 0.2, 200,000 writes/s | 3% acknowledged, 14% rejected, 10% unknown | **Failed:** 63% acknowledged, the rest pending. None rejected or unknown. 4.8 messages a write. All 200,000 commands heard, with a p99 of 6.6 s. |
| 0.3 | 4%, 17%, 6% | Overloaded, and stopped after 100 s without an audit |
| 0.45 | 5%, 11%, 6% | The same |

My guess had been that 32 cores carry 0.3. The costs below add up to 115 µs a write, which is 23 cores at 0.2 before any retry, and the machine gave 22 to 25.
Once writes wait, the drill's repeats take the processors that the cluster needs. Real gateways have their own.

On the shared machine at a quiet time, twelve cores carried scale 0.1 through a backup site's loss, with a p99 of 496 ms. Six carried 53,000 writes/s of it.

Scale 0.15 is 1,500,000 gateways, 150,000 writes/s and 320,000 listeners. It was run three times with each commit, alternately, cut to 18 s and 5 s of drain, with `--edges 3`. c33f10ec had 10 s for its first writes in place of 35.

| | c33f10ec | 544b5798 |
|---|---|---|
| acknowledged, of 2,361,424 | 8%, 6%, 3% | All; **all but 26**, which were pending, so that run failed; all |
| writes' p99, in the worst group's worst 10 s | never | 541 ms, 4.6 s, 442 ms |
| commands heard, p99 | | 631 ms, 3.5 s, 479 ms |
| longest gap, ms | 286, 172, 220 | 168, 164, 168 |

So that is about the most that this machine carries. Why the second run was slow was not traced. Its 26 pending writes probably needed only a longer drain: on separate machines, a p99 of 5.5 s came with a slowest write of 18 s.

## Readers in an overload

In all three overloads of 43600617, the audit's readers got no record for over 10 s after the site's loss. With no spare replica, readers that are behind get a sixteenth of the log's rate, or about a pass a second.
The replica served their reads in order, but an edge gives a read up after 2 s. In a unit test, 57 of 60 passes so went to reads that nobody awaited. Scarce passes now go to young reads, and none did.

**I could not reproduce the standstill itself,** so it may have another cause. These runs of `bench/target/slow-disks.toml`, with `--edges 3 --shards 8`, were interleaved on the shared machine. All passed the audit.

| | before | after |
|---|---|---|
| the consumer's lag, p99, s | 22.0, 22.3, 22.0 | 8.4, 19.4, 19.7 |
| the slowest of 100,000 commands, s | 6.4, 7.2, 4.0 | 2.4, 2.8, 2.8 |
| thousand writes/s | 52, 51, 53 | 43, 57, 52 |
| the steady feeders' worst p99, s | 2.3, 2.5, 9.8 | 11.8, 4.2, 6.0 |

The last row is a miss in both columns: gateways whose rate has not grown should not wait for a surge. I did not trace it, and three runs cannot show whether the change makes it worse.

## Machines

At the peak of run 5, which has a command for every tenth write and the audit's six readers, a write took about 42 µs at the edges, 29 µs at the five replicas together, 35 µs in the shards and 9 µs in the observer.
The profiles are flat: the largest parts are sending datagrams, with 25% of an edge, and applying the log, with 23% of a replica.

| for 1,000,000 writes/s | cores | machines of 8 cores |
|---|---|---|
| edges | 42 | 10 at 53%, so 15 if a site may be lost |
| replicas | 29 | 15, for three groups. Each then applies its log in about 45% of one core. |
| shards | 35 | 8, at 18,000 writes/s a shard |
| observers, and their edges | under 9 | 2 |

So thirty machines suffice on paper, if a packet costs what it does on loopback. [Earlier runs](separate-machines.md) met machines whose tunnelled network passed 55,000 packets a second. Each of ten edges needs about 200,000.

## Questions for separate machines

[bench/target](../bench/target/README.md) has the rig. Its rehearsal on loopback addresses passed the audit with two groups at scale 0.01, a silent site and a kill of every node. [The runs on separate machines](thirty-machines.md) answer these questions.

1. How many datagrams a second does one edge machine pass? Three sites of two machines answer that, and it decides whether thirty are worth starting.
2. When a site is lost at the peak, do the others' repeats die down if the gateways have processors of their own? Do consumers go on reading meanwhile?
3. Does the first group, which has all 2,000,000 listeners, keep up with the others? After a power cut each listener reads once at a replica, and here 15,000 to 50,000 did so in a second.
4. Do writes go on within 15 s of a real power cut, with cold caches, full tables and over a million gateways dialling?
5. Does a real power cut, which drops unsynced data, lose any acknowledged write at this rate?
6. Do unequal machines make primaries give way again and again at the peak?
