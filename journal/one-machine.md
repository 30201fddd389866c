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

## After the changes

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

## Three versions

`6ae5b46`, `8c068cd`, `460ed8f` and dragonboat ran in turn, in 5 s windows, on 32 cores that ran nothing else. Each build had its own client and generator, but `6ae5b46` had those of `0f406fd`.
Every run stored as many writes as it acknowledged, by the primary's count, and no attempt failed. The machine waited 101 s for its host's processors in the first round, then 9 s and 2 s.

| | W1 k/s | W1 CPU s/M | W2 k/s | W2 CPU s/M | W2 p99 ms | W3 p50 ms | W3 p99 ms |
|---|---|---|---|---|---|---|---|
| `6ae5b46` | 216, 220, 241 | 45.7, 45.9, 42.4 | 1,101, 1,235, 1,330 | 10.2, 9.6, 9.3 | 44, 38, 35 | 6.3, 5.5, 5.1 | 25.1, 20.4, 23.4 |
| `8c068cd` | 291, 310, 326 | 39.8, 38.2, 37.2 | 1,063, 1,224, 1,274 | 12.9, 11.8, 11.3 | 47, 42, 38 | 5.8, 3.4, 3.2 | 12.0, 5.9, 5.9 |
| `460ed8f` | 219, 316, 323 | 43.9, 35.8, 35.5 | 1,038, 1,194, 1,222 | 12.9, 11.8, 11.6 | 47, 40, 40 | 4.5, 3.5, 3.4 | 9.1, 6.1, 6.3 |
| `dragonboat-noop-tls` | 148, 244, 247 | 71.4, 54.9, 54.4 | 241, 329, 361 | 58.0, 46.6, 43.8 | 219, 191, 156 | 7.4, 6.0, 5.6 | 13.0, 9.5, 9.3 |

Three runs of `460ed8f` warmed the machine first. W2 made 1,085,000 and 957,000 writes/s in them, and W3's p99 was 11.4 ms.

- **W1 is level with `8c068cd`.** In the first round the host withheld 17 s from `460ed8f` and 3 s from `8c068cd`. So W1 ran again in a later sitting: 279, 296, 297 thousand against 270, 307, 286.
- **W2 is 2-4% slower than `8c068cd`**, where the sitting above had it 2-4% quicker. In the quiet rounds W3's p99 is 0.2-0.4 ms longer.
- **Against `6ae5b46`**, W1 is 34-44% quicker in the quiet rounds, and W3's p99 is under a third as long. W2 is 3-8% slower, and [still takes a quarter more processor time](slower-than-the-release.md#on-a-quiet-machine).
- In W1 the generator takes 34 µs a write beside the servers' 36, so twice dragonboat's best would take 35 cores.

MQTT ran at the end of each round, in 3 s windows, at `460ed8f` only:

| | W1 k/s | W2 k/s | W2 p99 ms | W2 CPU s/M |
|---|---|---|---|---|
| QoS 1 | 232, 240, 262 | 828, 849, 881 | 72, 74, 74 | 16.0, 15.8, 15.1 |
| QoS 2 | 129, 128, 135 | 619, 628, 635 | 88, 86, 90 | 21.3, 22.0, 21.6 |

### Their other ways in

Each build's `bench/ways/run.sh writes files` and `clients/python/benchmark.py` ran three times, alternately. A figure of Python's is the median of a run's three. Restarts were not timed.
The host withheld 30 s from the second run of `460ed8f`, and at most 9 s from the others.

| | `8c068cd` | `460ed8f` |
|---|---|---|
| HTTPS, 16 B, thousand writes/s | 122, 128, 104 | 118, 113, 99 |
| HTTPS, 256 KiB, writes/s | 1,556, 1,648, 1,410 | 1,591, 1,529, 1,531 |
| its p99, ms | 30, 28, 35 | 15, 16, 16 |
| HTTPS, one client | 828, 861, 738 | 791, 726, 757 |
| Go, 16 B, thousands | 2,021, 2,177, 2,003 | 1,970, 1,969, 1,984 |
| Go, 256 KiB | 1,849, 1,853, 1,731 | 1,854, 1,725, 1,604 |
| Go, one in flight | 886, 803, 852 | 926, 765, 848 |
| Go, W2, thousands: one topic | 1,164, 1,105, 1,175 | 1,113, 879, 1,196 |
| 100,000 topics | 1,062, 1,098, 1,099 | 1,059, 865, 1,043 |
| Python: one in flight | 660, 609, 692 | 630, 530, 598 |
| 16 in flight | 10,761, 10,411, 11,343 | 10,011, 9,171, 10,205 |
| 256 KiB | 853, 834, 884 | 849, 890, 905 |
| `publish`, ms: 1 line | 16, 23, 19 | 20, 26, 22 |
| 50,000 in order | 3,920, 4,339, 4,002 | 3,812, 4,351, 4,040 |
| 2,000,000 | 3,922, 4,482, 4,304 | 3,882, 4,481, 4,418 |
| 1,000 of 256 KiB | 1,538, 1,722, 1,596 | 1,331, 1,519, 1,443 |
| `consume`, ms: 1 | 16, 18, 14 | 16, 17, 16 |
| 50,000 | 102, 93, 90 | 97, 100, 92 |
| 1,000 of 256 KiB | 817, 419, 340 | 349, 425, 410 |
| 2,000,000 | 1,142, 746, 645 | 884, 773, 864 |
| as JSON | 1,642, 1,386, 1,561 | 1,424, 1,646, 1,479 |
| with a name | not timed | 846, 981, 849 |
| in four shares | none | 1,600, 1,808, 1,737 |
| `GET`, ms: 1 | 22, 26, 22 | 28, 24, 23 |
| 2,000,000 | 1,859, 2,087, 1,798 | 2,214, 2,263, 2,232 |

`publish` of one line took 3-4 ms longer in each round, which was not traced. Python, the long `GET` and the long `consume` seemed 10-20% slower, so they ran again in three rounds, with the reads' output discarded:

| median (range) | `8c068cd` | `d19a25a` | `8889aec` | `460ed8f` |
|---|---|---|---|---|
| `GET` of 2,000,000, ms, of nine | 1,790 (1,729-1,946) | 1,873 (1,716-2,288) | 1,829 (1,689-1,971) | 1,953 (1,715-2,371) |
| `consume` of 2,000,000, ms, of nine | 669 (637-725) | 692 (650-754) | 692 (655-743) | 690 (652-738) |
| Python of `8c068cd`, one in flight, writes/s, of six | 582 (527-599) | | | 617 (532-642) |
| Python of `460ed8f`, the same | 585 (557-627) | | | 619 (526-638) |

With one in flight Python has lost nothing, in the client or in the servers. With 16 it was not run again. **The long `GET` is 20% slower in one sitting and 9% in the other**, where the ranges overlap. Its lines are no longer, and the cause was not traced.

### A first read's barrier

Since `6b33575` [a connection's first records wait for a barrier](held-for-gateways.md). `8889aec` is the commit before it. Each figure is the median of 40 calls that read one record among 200,000, in ms.
A `GET` is timed from the end of its handshake, and `consume` from the start of its process. The busy cluster had one `publish` that streamed 256-byte lines in order.

| | `8c068cd` | `8889aec` | `460ed8f` |
|---|---|---|---|
| idle: `consume` | 16.9, 17.1, 13.4 | 19.7, 18.9, 14.3 | 16.2, 16.6, 17.1 |
| `consume --follow`, until its first record | 15.1, 15.6, 12.7 | 16.1, 16.9, 13.7 | 16.6, 16.3, 15.5 |
| `GET` on a new connection | 3.1, 3.1, 2.4 | 3.5, 3.1, 2.9 | 3.1, 3.2, 2.9 |
| a second `GET` on that connection | 2.9, 4.9, 2.1 | 3.0, 3.2, 2.6 | 2.8, 3.1, 7.8 |
| busy: `consume` | 24.8, 24.8, 24.4 | 25.0, 25.1, 24.8 | 26.0, 25.8, 25.9 |
| `consume --follow`, until its first record | 16.8, 17.9, 15.8 | 17.9, 17.7, 16.2 | **24.5, 26.3, 24.5** |
| `GET` on a new connection | 10.3, 9.5, 10.3 | 10.1, 9.7, 9.5 | **12.1, 11.4, 11.7** |
| a second `GET` on that connection | 9.4, 9.6, 9.6 | 9.7, 9.6, 9.6 | 9.8, 10.0, 9.9 |

On an idle cluster the cost does not show. There a second `GET`'s p90 is 8-10 ms in every build, and one run's median fell among those slow calls.
On a busy cluster a follower's first record comes 7-9 ms later, which is about when "caught up" came already. A `GET` and a plain `consume` always waited for that, and lose 2 ms and 1 ms.
These are loopback figures. Across a network the barrier adds a commit's round trips, which was not measured.
