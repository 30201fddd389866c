# Where the servers' time goes in the drill

The aims were half of 0.6.0's time for a write: 26 µs at a steady 200,000 writes a second, and 85 in `drill ten-million --warm --scale 0.1`. **Both are missed.**

| an idle machine of 32 cores, logs in memory | 0.6.0 | now |
|---|---|---|
| [200,000 writes/s](cadence.md#measured), in turn: µs a write | 54.2, 51.7, 49.7 | 34.3, 40.0, 37.4 |
| their p99, ms | 22, 21, 20 | 21, 27, 24 |
| the drill: µs a write | 167 to 172, in earlier sittings | 126, in one run |

These include the release's other changes. Nobody had taken the drill's figure apart, so `bench/where.py` now does that from a recording, which sees the kernel too:

    TMPDIR=/dev/shm perf record -F 199 -g -o perf.data -- bin/harrowgate drill ten-million --warm --scale 0.1
    bench/where.py perf.data

## By phase

The drill divides all that its servers ever spend by the 3.2 million writes of its run. The profile has 376 core-seconds, which is 117 µs a write. The phases' ends are good to about 5 s.

| phase | seconds | edges' cores | replicas' cores | core-seconds |
|---|---|---|---|---|
| starting, and a million first writes that are not counted | 10 | 4.7 | 4.4 | 91 |
| 18,500 writes/s | 25 | 0.7 | 1.1 | 46 |
| the same, and a command to each of 100,000 listeners | 15 | 2.2 | 2.2 | 66 |
| 100,000 writes/s, half of the time without a site | 25 | 1.7 | 2.1 | 94 |
| the site catches up; the run drains; the audit reads the log again | 35 | 0.7 | 1.5 | 79 |

So a write costs about 100 µs at the everyday rate, and about 40 in the peak. **A quarter of the figure is spent before the run begins.**

## By cause

The floors are estimates, from the costs of primitives: 8 µs for a datagram and its reply, 4 for a write on five replicas, and 0.9 for a record that is read.

| edges | core-seconds | floor | replicas | core-seconds | floor |
|---|---|---|---|---|---|
| sending and receiving datagrams | 35 | 30 | applying and decoding | 44 | 11 |
| readers | 31 | 7 | sending and receiving | 48 | 10 |
| the scheduler, its monitoring thread and the door's waits | 25 | 0 | the scheduler and its monitoring thread | 36 | 0 |
| opening, sealing and their keys | 23 | 12 | readers | 19 | 5 |
| the core | 21 | 6 | the log, checkpoints and the scrub | 23 | 4 |
| the collector | 14 | 0 | events and ticks | 14 | 1 |
| links to the replicas | 7 | 2 | the index | 11 | 2 |
| listeners, ticks, handshakes and the rest | 10 | 3 | the collector, status and the rest | 15 | 0 |
| **all** | **166** | **60** | | **210** | **33** |

Handshakes are 1.2 s, and ticks 6. The readers are mostly the audit, which follows each of the five replicas through an edge, beside the one consumer. With their share of the replicas' sending they take about 70 s (est.).

## Attempts

Except where stated, these are single runs at 20,000 writes a second, a tenth of them from gateways with 3 ms of patience. Runs of one build differed by up to a fifth, so wake-ups are the steadier measure.

| | a backup's wake-ups a second | servers' µs a write | |
|---|---|---|---|
| unchanged | 3,630; 3,646 | 112; 133 | |
| the kernel's timers, on three processors | 4,765 | 135 | Worse: passing a ring on wakes a second thread. They are used only on one processor. |
| one processor for a backup, with those timers | 3,012; 2,993 | 120; 127 | Kept, for patient loads under 0.4 cores. The p99 was 6.2 and 6.5 ms, against 6.0 and 6.4. The saving in time is within the noise. |
| and 1 ms of timer slack for the monitoring thread | 2,352; 2,308 | 117; 113 | Not kept. In the drill it halves that thread's 14 s, which is 2% of all. It needs [a privilege, or a second start](replicas-time.md#the-monitoring-thread), and an edge's readers that wait in system calls would keep their processors for longer. |
| and one processor for the primary too | 2,253 | 108 | Not kept: on a real disk, every write would wait behind its syncs. |
| [turns](cadence.md) | | a tenth less | Kept. |
| a team of readers only after 3 ms of patient backlog, at 70,000 writes/s for each edge | | 42.5 against 41.4 | Reverted. The team was called all the same. |

The drill took 176 µs in one run with none of these, and 126 both with the third and fourth rows and, in another sitting, with what was kept. The first run's processors waited 26 s for their host's, and an earlier sitting had 158, so the gain is probably nearer a fifth.

## What stands in the way

No cause is above a sixth of the drill, and the aim needs 104 of its 376 s gone.

- **The scheduler and its monitoring thread** take 61 s. A replica's stages are goroutines, and each hand-over wakes a cold core. Only a replica that runs on one thread avoids that, and it would need a way to write its log that blocks no thread.
- **The drill's own work** is the 91 s before the run and about 60 for the audit's readers. The rest would be 70 µs a write, but 0.6.0 was not measured in that way, so that is no halving.
- **At 200,000 writes a second,** from 600,000 meters, the largest parts were applying (23% of all), datagrams' system calls (13%), the scheduler (11%), and links (16%, before turns). Applying and the system calls alone are about 14 µs, so all the rest would have to halve.
  The known ways are the two that were turned down: [a cipher of our own](edge-at-ten-million.md#keys) for 2 µs, and going round the kernel for 3.5.
