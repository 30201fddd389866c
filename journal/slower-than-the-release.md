# Slower than the release

## The problem

Against `0f406fd`, [W2](against-peers.md#datagrams-by-default) had become 11% slower, and [large writes, HTTPS, a lone write and a long `GET`](other-ways-in.md#after-format-2) 7-15%.
Both builds were profiled with `peers run -profiles`. The heap profiles told more than the CPU's, which were taken on a shared machine, as were all the figures in the next two sections.

## Causes

**Every replica read its log back from the disk.** The primary had allocated 400 MB for reads in a run that had no reader. The [index's builder](topic-index.md) paused 10 ms after each 4 MiB, so above
about 200 MB/s it fell out of the store's 32 MiB cache and never returned. With the builder switched off, 256 KiB writes made 1,380, 1,370 and 1,496 a second, against 1,268, 1,216 and 1,239 with it,
and 1,464, 1,660 and 1,453 at `0f406fd`. On `tmpfs` there had been no loss to find.

| option | |
|---|---|
| Rest while the log is fast | Not built: narrow readers would scan just when the log is longest. |
| Feed the builder from the apply lane | Not built: a second queue of the entries that the cache already holds. |
| **Pause only where the disk is needed** (`6dc2407`) | 1,473, 1,519 and 1,793 writes/s, against 1,360, 1,386 and 1,523 before, and 1,510, 1,554 and 1,594 at `0f406fd`. |

A builder that does fall out of the cache, after a restart or on a starved machine, still reads from the disk until it has caught up.

**W2's clients missed the quick rule for a stream.** It asked for 64 writes in 250 ms, which is more than 2,000 clients get from datagrams, so they waited for 256. With 64 in a second (`f8a63b7`), seconds 1 to 4 had 687 and 792 thousand writes/s,
against 588 and 578. The price is a handshake for a gateway that sends 64 to 255 writes at that pace and then stops. That was not measured with a whole fleet.

**An edge grew most of its batches afresh.** Batches had shrunk from 256 to 48 KiB, but it still kept only 32 spares, and so allocated 260 MB for them in a run of W2, against 57. It now keeps up to 8 MiB (`e77062f`). That was not timed alone.

**A line of `GET` is 7% longer**, since it has the record's time, and one goroutine encodes, encrypts and sends it all. Two fifths of that went to a system call for each TLS record. They now leave 64 KiB at a time (`12a175e`),
which costs a stalled listing 72 KiB more. The same commit reuses the copy that an HTTPS write makes of its payload.

**A lone datagram waited for a thread.** The reader woke the link's writer and went back to its blocking `poll`. It now yields to the writer first (`51522bc`): p50 was 1.05, 1.11 and 1.17 ms, against 1.17, 1.12 and 1.36 before, and 0.99, 0.97 and 1.04 at `0f406fd`.
The rest also shows with the old client, so it is in the servers. It was not traced.

## Wrong guesses

- **Six processors for each server.** With 32, neither large writes nor a lone one were clearly quicker.
- **The primary's copies of waiting batches.** They were under 2% of what it clones. The rest is the entry itself, as it always was.
- **An HTTPS body's 8 KiB reads, each with a deadline.** The deadlines take 1% of the edge, and larger reads would cost every slow upload memory.

Applying a write still costs more than at `0f406fd`. That was left alone.

## Results

Each build has its own client and generator, but `6ae5b46` has those of `0f406fd`, and one generator makes all the HTTPS calls. The commands are `peers run -peer harrowgate -read-back=false` with:

| | |
|---|---|
| W2 | `-workload W2 -window 5s` |
| 256 KiB | `-workload W1 -connections 16 -payload 262144 -window 2s` |
| alone | `-workload lone -window 2s` |
| HTTPS | `-peer harrowgate-https -workload W1 -window 2s`, and `-connections 500 -payload 16` or `-connections 16 -payload 262144` |

`GET` is `curl` to `/dev/null`, of 256-byte records on `tmpfs`.

### On a shared machine

The builds alternated in three rounds, while other work took the load average from 34 to 294 on 32 cores. One build's runs differ by more than the builds do.
In the second round W2 fell to a fifth on both of the newer builds. That may be the other work, or [a starved machine's slow move to streams](choosing-edges.md#when-a-stream-is-better).

| | `6ae5b46` | `0f406fd` | before, `b476c03` | after, `6dc2407` |
|---|---|---|---|---|
| W2, thousand writes/s | 783, 528, 388 | 1,196, 473, 483 | 992, 124, 555 | 826, 92, 563 |
| its servers' CPU, µs a write | 10.8, 11.7, 11.2 | 9.9, 12.9, 10.2 | 13.7, 34.9, 13.2 | 12.3, 34.8, 11.5 |
| 256 KiB, writes/s | 855, 594, 986 | 884, 649, 1,166 | 682, 580, 983 | 841, 770, 1,034 |
| its servers' CPU, ms a write | 7.6, 7.0, 6.0 | 7.7, 7.5, 5.7 | 9.2, 8.6, 7.3 | 7.8, 6.4, 7.3 |
| alone, writes/s | 594, 532, 742 | 645, 498, 762 | 544, 456, 766 | 506, 492, 880 |
| HTTPS, 16 B, thousand writes/s | 34, 38, 51 | 39, 55, 53 | 36, 66, 71 | 37, 74, 128 |
| HTTPS, 256 KiB, writes/s | 986, 1,174, 1,486 | 1,391, 1,110, 1,437 | 1,306, 1,054, 1,139 | 1,506, 1,352, 1,334 |
| `GET` of 1,000,000, s; three calls a round | | 1.18, 1.27, 1.03; 1.38, 1.14, 1.31; 1.15, 1.16, 1.05 | 1.59, 1.36, 1.42; 1.71, 1.89, 1.69; 1.28, 1.14, 1.28 | 1.19, 1.08, 1.17; 1.64, 1.50, 1.56; 0.93, 1.10, 0.93 |

### On a quiet machine

The two alternated on 32 cores of an AMD EPYC that ran nothing else. Every run stored as many writes as it acknowledged. `GET`'s records were on the disk.

| | `0f406fd` | `6dc2407` | by medians |
|---|---|---|---|
| W2, thousand writes/s | 1,267, 1,271, 1,163 | 1,113, 1,093, 1,130 | **12% slower** |
| its p99, ms | 43.6, 43.2, 54.2 | 45.1, 47.6, 45.2 | |
| its servers' CPU, µs a write | 9.7, 9.3, 10.1 | 12.8, 12.7, 12.5 | 31% more |
| 256 KiB, writes/s | 1,507, 1,488, 1,408 | 1,654, 1,335, 1,468 | 1% slower |
| alone, writes/s | 825, 890, 908 | 919, 840, 815 | 6% slower |
| HTTPS, 16 B, thousand writes/s | 119, 126, 120 | 128, 107, 115 | 4% slower |
| HTTPS, 256 KiB, writes/s | 1,578, 1,571, 1,475 | 1,666, 1,388, 1,457 | 7% slower |
| `GET` of 1,000,000, s; two calls a round | 1.07, 1.04; 0.98, 0.94; 0.99, 1.06 | 0.86, 0.84; 0.98, 0.94; 1.11, 1.05 | 5% quicker |

**W2 is not mended.** The quicker move to streams helped a loaded machine, but on a quiet one the gap is what it was, so the late move was probably not its main cause. The clients still begin on datagrams
and shake hands again. The replicas also apply at a higher cost, and now index every write as it comes: those took 33% and 5% of a backup's processor time.

In the other rows the two builds' ranges overlap, and `6dc2407` won the first round of each. `b476c03` was not in this sitting, so it does not show how much the changes gained.

### Where W2's gap lies

[A cheaper apply loop](apply-loop.md) does not close it. W2 ran for 10 s with servers and load on six cores of a busy machine, which makes the gap wider, and the rows alternated.

| servers | client | thousand writes/s | servers' CPU, µs a write | p99, ms |
|---|---|---|---|---|
| `0f406fd` | `0f406fd`, with TLS only | 269, 340, 282 | 14.2, 11.3, 13.4 | 196, 200, 173 |
| `7131e53` without its changes to applying | today's | 185, 205, 199 | 21.6, 19.4, 20.3 | 579, 502, 558 |
| `7131e53` | today's | 213, 208, 213 | 18.7, 19.3, 19.0 | 590, 590, 516 |
| `7131e53` | `0f406fd` | 298, 275, 277, 283 | 13.2, 15.0, 14.4, 13.8 | 160, 178, 178, 197 |

With the old client today's servers are within the old ones' range. So here most of the gap comes with the client, which begins on datagrams and then shakes hands again. Applying takes 0.3 to 0.4 µs a write on each replica.
The last row's third run gave no result, and its message was not kept. The two after it ran by themselves.
