# Work that is not a write's

An idle replica or edge took 4 to 8% of a core. The aims were under 2%, and half of the servers' 52 µs a write at 200,000 a second. **Neither is met, and none of the changes below is in the product.** [Later work on the replicas](replicas-time.md) is.
The best of them saves an idle edge a quarter. Its effect on a failover, and on the p99 at a high rate, was not measured.

All figures are from an idle virtual machine of 32 cores, with logs in memory. Builds took turns, and commas separate the three runs of one sitting. Sittings differ by a tenth.

    export TMPDIR=/dev/shm; S="bin/swarm -harrowgate $PWD/bin/harrowgate"
    $S -idle -edges 2 -warmup 6s -length 6s
    GOMAXPROCS=8 $S -meters -gateways 2000000 -edges 6 -workers 6 -rate 200000

## What idleness costs

A thread that wakes on a sleeping core of this machine costs 45 to 70 µs, with the little work that it does. So the measure is wake-ups, and 2% of a core allows about 300 a second.

One of Go's timers wakes an idle process up to four times. The poller sleeps whole milliseconds, and then once more for the rest. The monitoring thread sleeps until the same timer.
And readying the goroutine wakes another thread to look for work. A `timerfd` in the poller wakes one thread, which runs the goroutine itself.

**The floor of today's protocol** is above the aim for replicas. In each second a backup of five has 100 ticks, and a primary 200. Each sends and receives about 160 beats and 180 pulses, on 36 connections each way,
and sends 40 states to each edge. That is over 400 sends, and 300 to 500 wake-ups. An edge has 100 ticks and about 200 states.

## What each change gave

| idle, % of a core | primary | backup | edge |
|---|---|---|---|
| 0.6.0 | 7.0, 8.5, 7.2 | 5.8, 6.6, 6.1 | 3.9, 4.8, 4.0 |
| with the probes of paths, and all other fixes | 8.5, 7.5, 7.7 | 6.8, 6.3, 6.3 | 4.7, 4.3, 4.7 |
| the same, with `GOMAXPROCS=1` | 5.8, 4.8, 5.2 | 4.5, 4.0, 4.1 | 3.8, 3.4, 3.3 |
| *second sitting:* unchanged | 8.0, 7.7, 7.5 | 6.4, 6.1, 6.4 | 4.3, 4.4, 4.3 |
| the kernel's timers, and one goroutine for an edge's ticks | 7.3, 6.7, 7.8 | 6.4, 5.8, 6.7 | 3.0, 3.1, 3.5 |
| and backups that repeat an unchanged state every 100 ms | 7.2, 6.5, 8.0 | 5.6, 5.6, 6.6 | 2.3, 2.2, 2.6 |
| *third sitting:* 0.6.0 | 7.0, 7.7, 6.0 | 6.0, 6.3, 5.0 | 3.8, 4.1, 3.5 |
| work that shares its instants, on Go's timers | 8.2, 7.5, 6.7 | 6.3, 6.1, 5.5 | 3.8, 3.5, 3.3 |
| and on the kernel's | 6.8, 6.7, 6.2 | 5.9, 5.8, 5.4 | 3.0, 3.1, 3.0 |

The probes of paths cost less than the runs differ: about half a point at the median. At 200,000 writes a second 0.6.0 took 61.4, 53.9, 54.4 µs a write, and the build with probes 54.9, 53.7, 51.3.

The kernel's timers halved an edge's wake-ups, from about 1,000 a second to 480, but took only a tenth to a fifth from a replica's. Timers that expire together each wake a thread, and
that one wakes another. A replica had three chores with periods of 20, 25 and 50 ms beside its tick. Giving all 50 took a backup from about 830 wake-ups to 690, and left its time within the noise.

A process whose processors are all busy polls only every 10 ms, but looks at Go's timers whenever it schedules. So in the prototype a timer that has come 2 ms late goes back to Go's for 5 s.
For the same reason an edge's ticks part company after one slow turn.

| 200,000 meters, 40,000 writes/s | servers' µs a write | p99, ms |
|---|---|---|
| 0.6.0 | 112, 95, 87 | 9.6, 7.3, 6.7 |
| the kernel's timers, and shared instants | 94, 95, 85 | 7.2, 8.0, 6.7 |
| *another sitting:* the same | 89, 87, 85 | 7.0, 7.3, 6.8 |
| and datagram readers that rest on the kernel's timer | 96, 89, 93 | 6.6, 6.5, 6.2 |
| and two processors for a replica, one for an edge | 75, 71, 74 | 6.8, 6.5, 6.6 |

Rests that end on time cost more, probably because batches are smaller. **Few processors save a fifth at this rate, with the same p99,** so that is the change to build next.
With 300,000 meters, 2 s of warm-up and profiling on, the primary woke half as often, a write took 74 to 81 µs and the p99 was 13 to 16 ms. The cause was not traced.

## What failed

- **Quiet backups.** They sent edges a state only if more than its clock had changed, or after 100 ms. That needs no format, and took an idle edge's wake-ups from 480 to 350.
  Four of the simulator's stories then failed. Two no longer reached the situation that they stage. In `TestAPrimaryToWhichEveryEdgeLosesPacketsGivesWay` the primary did not give way in time, or writes stayed slow, and in `TestGatewaysFindTheOneSoundEdge` they waited 1.4 s.
  Fewer messages shift every later random draw, so those two may show a weakness that other seeds would show too. That was not traced, and the change was withdrawn.
- **One processor for each node** at 200,000 writes a second took 44.0, 41.0, 41.0 µs a write, but did not keep up: the p99 was 0.9 to 1.9 s. That is a bound on what any handing of work between fewer threads can gain there, a quarter.
  The rest is system calls, ciphers and applying.
- **A wrong guess:** that the scheduler is a quarter of each process. At 40,000 writes a second the profiles gave it 5 to 20%, and system calls 16 to 41%.

The prototype with the kernel's timers ends at commit `c7d7866b`. It is in the history and not in the tree, since its failovers were not timed.

## What is left

1. Fewer messages between idle replicas. Six of the nine connections to a peer carry nothing but pulses. Beats between backups could be rarer while both hear the primary. Both bear on the detection of failures.
2. Ticks only when a core has a timer due. The cores now infer starvation from late ticks, so they would have to be told the period.
3. `GOMAXPROCS` that follows the load. Each change stops the world, a read of a slow disk holds one of the few processors until the monitoring thread takes it back, and the edge sizes its pools by that number.

The last of these was [built later](few-processors.md), and so were [quiet links](quiet-links.md). [Resting](resting.md) is the first two.
