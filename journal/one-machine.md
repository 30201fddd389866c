# Winning back one machine

## The problem

Copies from the edges, one controller and cheaper edges doubled the rate on separate machines. On one machine they left `bb7f426` [8% slower than `8c068cd`](against-peers.md#with-copies-from-the-edges)
in W1 and W2, and W3's p99 three milliseconds longer. Users with few edges and a fast network should not pay for a large fleet's savings.

## The roofline

All figures are from `bench/peers` on an idle 32-core virtual machine. Its host sometimes withheld processors, and a run then loses up to two thirds, so each table says so.

| | servers' µs a write | generator's | cores busy at the rate reached | cores that the aim would take |
|---|---|---|---|---|
| W1 | 38 | 36 | 22, at 300,000/s | 36, at 482,000/s |
| W2 | 12 | 11 | 28, at 1,210,000/s | 40, at 1,730,000/s |

So both aims need a cheaper write, and the profiles have no peak but system calls: two fifths of an edge in both workloads, and a third of the generator in W1.
W2's five logs also write about 1.7 GiB/s, and the disk [has taken 1.3-1.9](against-peers.md#w2-and-the-disk). Which of the two limits comes first was not separated.

## What each change gained

Variants were switched by the environment in one build, and run in turn in 2 s windows. These are single runs unless several are listed, and a difference under 5% is noise.

| change | before | after | `8c068cd`, in the same minutes |
|---|---|---|---|
| `792236d`: an edge lends a batch to its links, where it made five copies in memory with its core locked | W2: 8% below `8c068cd` | W2: 916,000/s, at 16.9 s a million | 892,000/s, at 17.1 s |
| `88036c4`: the datagram door waits less, and sends fewer replies on the link's reader | W3's p99: 9.6-12.0 ms, where `8c068cd` had 6.3-7.7 | 6.4, 6.6 ms | 6.7, 5.9 ms |
| | W1: 246,000-253,000/s, where `8c068cd` had 311,000 | 280,000, 280,000, 278,000/s | 302,000, 308,000, 284,000/s |
| `619d284`: no copies at ease | W1: 41.5, 41.0, 41.7 s a million | 37.5, 37.2 s, and 301,000/s twice | 39.7, 39.3, 40.7 s |

**The door.** [Gathering datagrams for a millisecond](edge-cost.md) hides in a fleet's trip, but not in one of 4 ms. The door may now hold a write for a 32nd of the edge's usual trip,
or for half of the primary's pace if that is longer. With ten edges that is the same millisecond. With four it can be 400 µs, and what that costs a full edge **was not measured**.

**Copies.** Relaying moves the same bytes in fewer packets, so copies pay only where links are short or batches are paced. The rule that always copied a batch of 16 KiB is gone.
That alone left W1 at 41.8, 37.5, 41.5 and 37.2 s. The last of those runs was counted, and had copied nothing; we take the high ones to have met a queue of 20 ms at the start, which switched copies on for 10 s.
That time now begins at 0.25 s and doubles while the queue returns. The table's "after" is the two low runs.

In the simulator of speed `619d284` changes nothing with five edges. With three (`-edges 3`), `overload` went from 520,000 to 531,000 writes/s, and `bystanders` from 514,000 to 526,000, with telemetry's p99 at 85 and then 81 ms.

## What failed

| guess | result |
|---|---|
| The copies are the whole cause | With none, W1 was still 253,000/s against 311,000, and W3's p99 9.8 ms against 6.3. |
| The grants hold writes back | A fixed grant of 8 MB changed none of the three workloads. |
| Larger batches and entries | W2 made 1,013,000/s with 128 and 256 KiB, and 1,121,000 with 256 and 512, against about 1,100,000. |
| The release's rule for when an entry is ripe | It seemed to help while the door was slow, and afterwards did not. |
| Fewer entries: two in flight, or else 1 ms apart | About 5% less processor time in W3, but a p99 of 6.8 and 8.3 ms. W1 did not gain. |
| Replies in pieces of 24, or a door that rests for 80 µs | Nothing beyond the noise. |

## The last sitting

`8c068cd`, `26ec1e5` and dragonboat in turn, in 5 s windows, each build with its own client and generator. Every run stored as many writes as it acknowledged.
The machine waited 145 s for its host's processors in the first runs of `8c068cd`, 20 s in those of `26ec1e5`, and at most 4 s later. So only the last two rounds compare them.

| | W1 k/s | W1 CPU s/M | W2 k/s | W2 CPU s/M | W2 p99 ms | W3 p99 ms |
|---|---|---|---|---|---|---|
| `8c068cd` | 117, 285, 317 | 60.5, 40.8, 38.1 | 801, 1,115, 1,184 | 14.8, 12.7, 12.2 | 72, 46, 43 | 17.5, 6.8, 6.2 |
| `26ec1e5` | 257, 282, 300 | 40.3, 39.3, 37.6 | 1,014, 1,160, 1,213 | 13.1, 12.0, 11.7 | 50, 40, 38 | 7.6, 6.4, 7.1 |
| `dragonboat-noop-tls` | 154, 241, 233 | 70.8, 55.0, 57.5 | 264, 342, 355 | 55.7, 45.2, 44.2 | 233, 178, 111 | 33.6, 9.7, 10.1 |

W2 is 2-4% quicker than the release, for 4-6% less processor time. **W1 is still 1-5% slower**, and W3's p99 was shorter in one round and longer in the other.
The generator costs 1-2 µs a write more in W1. A profile gives about 1 µs to the clock that outlasts a suspend, and shows more waking of threads.

Two savings were seen and not taken. The `select` on a context that all clients share is 14% of the generator in W2, which no gateway would gain.
An edge spends about 4% of W1 on making tickets' ciphers anew, because its cache has one place for each.

## The other ways in

`bench/ways/run.sh` and `clients/python/benchmark.py`, for `8c068cd` and then `88036c4`. Each ran once, and Python's cases twice. Restarts were not timed.

| | `8c068cd` | `88036c4` |
|---|---|---|
| HTTPS, writes/s: 16 B; 256 KiB; one client | 117,559; 1,632; 793 | 104,050; 1,558; 746 |
| Go, writes/s: 16 B; 256 KiB; one in flight | 2,149,751; 1,806; 758 | 1,987,937; 1,816; 824 |
| Go, W2: one topic; 100,000 topics | 1,115,291; 1,068,271 | 1,139,067; 1,073,316 |
| Python, writes/s: one in flight; 16; 256 KiB | 569, 565; 9,330, 9,298; 786, 809 | 558, 548; 9,246, 9,036; 946, 856 |
| `publish`, ms: 1 line; 50,000 in order; 2,000,000; 1,000 of 256 KiB | 19; 4,502; 5,076; 1,689 | 22; 4,614; 4,666; 1,409 |
| `consume`, ms: 1; 50,000; 2,000,000; as JSON; 1,000 of 256 KiB | 21; 122; 1,402; 1,631; 447 | 16; 92; 908; 1,598; 472 |
| `consume` of 2,000,000, ms: with a name; in four shares at once, and then joined by `cat` | 937; none | 882; 1,854 |
| `GET`, ms: 1; 2,000,000 | 30; 2,723 | 33; 2,594 |

Four shares are slower than one reader of a backlog, which was not traced. Small writes seemed 8-11% down, so the writes ran three more times, alternately. The ranges of
every rate overlap:

| writes/s | `8c068cd` | `4cb50b5` |
|---|---|---|
| HTTPS, 16 B, thousands | 95, 107, 109 | 114, 105, 101 |
| HTTPS, 256 KiB | 1,584, 1,560, 1,584 | 1,716, 1,638, 1,529 |
| its p99, ms | 30, 30, 29 | 14, 14, 15 |
| HTTPS, one client | 750, 800, 736 | 822, 702, 831 |
| Go, 16 B, thousands | 1,870, 1,953, 2,089 | 2,157, 1,970, 1,813 |
| Go, 256 KiB | 1,845, 1,950, 1,916 | 1,947, 1,926, 1,665 |
| Go, one in flight | 802, 817, 813 | 875, 774, 765 |
