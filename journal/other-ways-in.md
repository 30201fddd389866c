# The other ways in

The main path had been timed and tuned, and the others hardly at all. `bench/ways/run.sh` now times each on real
processes, and checks what comes back. The figures are from a quiet 32-core machine, with 256-byte records unless
a row says otherwise. A cell lists every run.

## Files, reads and restarts

In milliseconds. The first two columns ran alternately, and the third in a later sitting. `consume` always waits
100 ms before it believes that it has caught up, and writes to a file on the replicas' disk.

| | `6189be7` | `29d77fc` | `8ab6191` |
|---|---|---|---|
| `publish`, 1 line | 47, 21, 14 | 24, 15, 18 | 18, 16, 17 |
| 50,000 in order | 4,594, 4,947, 4,405 | 4,853, 4,178, 5,459 | 3,885, 3,939, 3,717 |
| 2,000,000, `--parallel 256` | 8,877, 9,697, 9,170 | 9,303, 9,209, 9,681 | **5,096, 4,794, 4,685** |
| 1,000 of 256 KiB, in order | 1,928, 1,737, 1,828 | 1,841, 1,926, 1,969 | 1,472, 1,386, 1,378 |
| `consume`, 1 record among 2 million | 122, 133, 122 | 121, 125, 120 | 118, 117, 122 |
| 50,000 | 208, 215, 179 | 186, 187, 181 | 162, 168, 199 |
| 1,000 of 256 KiB | 1,168, 611, 554 | 448, 528, 495 | 401, 414, 448 |
| 2,000,000 | 2,062, 1,830, 1,832 | **1,234, 1,276, 1,095** | 907, 839, 861 |
| 2,000,000, `--json` | 1,824, 1,838, 2,024 | 2,199, 2,021, 1,894 | 2,103, 1,726, 1,804 |
| `GET /v1/records`, 1 record | 199, 198, 184 | 245, 173, 189 | 177, 157, 160 |
| 2,000,000 | 6,638, 5,068, 5,363 | **3,066, 2,489, 2,497** | 2,394, 2,115, 2,293 |
| restart of all five, nearly empty | 445, 324, 357 | 337, 473, 381 | |
| with 3.6 GiB each, on one disk | 5,638, 6,608, 5,856 | 6,613, 6,020, 6,822 | |
| `consume` 1 record of that full log, before the restart | 133, 124, 128 | 125, 129, 127 | |
| and after it | 3,791, 4,280, 4,083 | **137, 132, 127** | |

**The worst gap was a narrow prefix after a restart**, thirty times slower than before it, and at every read. The
[index of topics](verdicts.md) lives in memory, so the whole log was scanned. But the checkpoint already holds each topic's
first and last commit number, and a read now skips what lies outside them. A rare topic with records at both ends of the
log is still scanned in full. Storing the index would fix that too, at the price of a new file format; it was not built.

`GET` encoded each line by reflection and took one read at a time. It now shares the encoder of `consume --json`, and
overlaps its reads as [a follower](consumer-catch-up.md) does. `consume --json` itself gained nothing from faster reads.

A full restart reads 18 GiB at about 3 GB/s, since every byte is verified. It was left alone.

## Writes

At `8ab6191`, in closed loops of 2 s. None stood out.

| | connections, in flight on each | writes/s | p99, ms |
|---|---|---|---|
| HTTPS, 16 B | 500, 1 | 92,184, 89,664, 113,213 | 16, 16, 13 |
| HTTPS, 256 KiB | 16, 1 | 1,462, 1,418, 1,628 | 26, 33, 29 |
| HTTPS, alone | 1, 1 | 768, 765, 893 | 1.8, 1.8, 1.5 |
| bare frames, 16 B | 2,000, 16 | 1,697,268, 1,737,250, 1,865,759 | 31, 31, 28 |
| bare frames, 256 KiB | 16, 2 | 1,747, 1,788, 1,817 | 30, 30, 29 |
| Go client, one topic | 2,000, 16 | 1,214,340, 1,235,806, 1,347,670 | 66, 57, 50 |
| Go client, 100,000 topics | 2,000, 16 | 1,206,096, 1,222,828, 1,238,055 | 67, 62, 67 |
| Go client, alone | 1, 1 | 845, 894, 918 | 1.6, 1.5, 1.5 |

## Publish

`--parallel` dealt lines to its credentials singly. Each found room in its window, and so was a goroutine, a frame and a
system call of its own. Runs of up to 512 lines queue behind the window and leave sixteen at a time. Side by side on a shared
machine, one run each, that took 2,000,000 lines from 9.7 to 6.5 s, and the command's CPU from 67 to 24 s.

**In order it makes 13,000 lines/s, and that was not bettered.** It is 16 lines in 1.2 ms, where a lone write takes 1.1, so
the command wastes almost nothing. What remains changes the protocol, and was not built:

- Several sessions have no order among them after a loss or a retry, even on one connection.
- Several lines in one record are no longer one record a line.
- A window above 16 grows every session that uses it, and needs new formats for checkpoints and receipts.
- Sending beyond the window works while nothing is lost, as requests apply strictly in order. But a retry may then get
  `stale`, and a receipt tells of only the last 16 refusals. So the command could no longer say what became of each line.

## After format 2

`db61df8` against `0f406fd`, alternately on a quiet machine. The commands are those of `bench/ways/run.sh` and `clients/python/benchmark.py`. One generator made the HTTPS calls of both.

| writes/s | `0f406fd` | `db61df8` |
|---|---|---|
| HTTPS, 16 B, 500 connections | 108,724, 100,263, 116,752 | 95,498, 105,361, 93,774 |
| HTTPS, 256 KiB, 16 connections | 1,497, 1,419, 1,491 | 1,316, 1,300, 1,190 |
| Go, 16 B, 2,000 clients with 16 in flight, millions | 1.99, 1.80, 2.01 | 1.80, 1.95, 1.90 |
| Go, 256 KiB, 16 clients | 1,372, 1,359, 1,397 | 1,242, 1,286, 1,266 |
| Go, alone | 845, 813, 907 | 754, 788, 820 |
| Python, 100 B, one at a time | 555, 642, 641 | 645, 600, 606 |
| Python, 100 B, 16 in flight | 9,705, 10,595, 11,638 | 9,752, 10,172, 9,755 |
| Python, 256 KiB | 901, 939, 966 | 867, 824, 793 |

| ms | `0f406fd` | `db61df8` |
|---|---|---|
| `publish`, 1 line | 17, 17, 16 | 18, 20, 19 |
| 50,000 in order | 4,116, 4,054, 3,857 | 3,977, 4,246, 4,152 |
| 2,000,000, `--parallel 256` | 5,289, 5,058, 4,901 | **4,047, 4,133, 4,138** |
| 1,000 of 256 KiB | 1,544, 1,459, 1,412 | 1,592, 1,496, 1,571 |
| `consume`, 1 record among 2 million | 119, 125, 120 | **18, 16, 18** |
| 50,000 | 190, 171, 173 | **91, 88, 96** |
| 1,000 of 256 KiB | 1,176, 479, 434 | 507, 397, 472 |
| 2,000,000 | 1,754, 928, 895 | 973, 861, 947 |
| 2,000,000, `--json` | 1,911, 1,847, 1,890 | 1,775, 1,724, 1,859 |
| `GET /v1/records`, 1 record | 183, 174, 187 | 164, 201, 207 |
| 2,000,000 | 2,823, 2,389, 2,429 | 2,825, 2,896, 2,795 |

The widest gap to what the cluster can take was `publish --parallel`, at a third of W2's rate. One goroutine checksummed and copied every line, for 4 s of the 5. Each client now takes its
share of a read on a goroutine of its own. That gained only a fifth. The next limit is probably its 4,096 lines in flight. The reader then also outran the cluster, and the queues took 820 MiB, so they were cut to 512
lines each: 220 MiB, against 520 before either change.

Large writes, HTTPS, a lone write and a long `GET` are 7-15% slower by medians. [The causes](slower-than-the-release.md) were traced later. The servers here also differ in having six processors each.

## A gap in the script

At `fd22cad` the worst gap was `GET` of one record: 214, 228 and 305 ms, where `consume` took 15 to 22. Every earlier sitting had shown about the same. By hand, `curl` took 9 to 12 ms.
The script began its clock before the shell emptied the last step's output, which for that row was several hundred megabytes. So the figures above for one record by `GET` are wrong, and those for 2,000,000 records are too high.

With the file removed first, three runs at `845c7ca`, in ms:

| | |
|---|---|
| `GET` of one record; of 2,000,000 | 27, 27, 24; 1,981, 2,200, 2,005 |
| `consume` of one; of 2,000,000; of those as JSON | 15, 19, 18; 669, 565, 651; 1,559, 1,529, 1,495 |
| `publish` and `consume` of 1,000 records of 256 KiB | 1,338, 1,353, 1,402; 393, 450, 449 |

The writes of `bench/ways/run.sh` were timed at `fd22cad`. The Python client was not timed again.

## Against version 0.4.0

`bench/ways/run.sh outboxes doors`, alternated on a quiet machine of 32 cores. Every run stored exactly what was acknowledged.

| | `c38d5cd4` | `840c6035` |
|---|---|---|
| outbox, 1 line, ms | 29, 24, 25 | 28, 32, 28 |
| outbox, 10,000 of 100 B, ms | 1,304, 1,244, 1,156 | 1,168, 1,370, 1,219 |
| outbox, 300 of 200 kB, ms | 834, 694, 661 | 665, 770, 693 |
| HTTPS, 16 B, thousand writes/s | 114, 112, 122 | 121, 111, 127 |
| MQTT at QoS 1, the same | 134, 127, 126 | 129, 115, 138 |
| MQTT at QoS 2, the same | 68.8, 65.5, 66.9 | 63.8, 59.0, 65.1 |
| HTTPS, 200 kB, writes/s | 2,186, 2,002, 2,004 | 1,868, 1,811, 1,956 |
| MQTT at QoS 1, the same | 2,119, 1,853, 1,738 | 1,841, 1,594, 1,802 |
| MQTT at QoS 2, the same | 1,497, 1,342, 1,374 | 1,368, 1,240, 1,312 |
| HTTPS, alone, writes/s | 808, 735, 780 | 772, 656, 802 |
| MQTT at QoS 2, alone | 434, 391, 399 | 415, 370, 392 |

Two medians are worse by over 5%: large writes over HTTPS by 7%, and one line through an outbox by 3 ms. Neither was traced.
For the first, one profile of each version on shared cores showed nothing new, and less processor time for a write than before.
