# An idle replica rests

## The problem

An idle backup took 4.4 to 4.8% of a core and a primary about 6, against an aim of 2. [Earlier attempts](quiet-nodes.md) counted wake-ups, and made each cheaper.

`perf` showed why that was not enough. On one processor and the kernel's timers, a backup woke 350 times a second and still took 4.5%. Its profile was flat, with no function of ours above 1%.
**A thread that has slept finds every cache cold.** A tick that takes a few microseconds in a loop took over 100. So the cost is how often each piece of code runs at all, and only fewer ticks and messages lower it.

| an idle backup, on one processor | % of its time |
|---|---|
| ticks, with the beats that they send | 26 |
| beats and probes that arrive, with the beats that those set off | 22 |
| the scheduler and its poller | 20 |
| pulses | 8 |

## The rule

After a second in which no command was logged and all replicas were well, a replica beats and ticks every 50 ms. The timeout is still 150 ms from the last beat, so no failover begins later.
A peer that is unheard for 75 ms ends the rest, so ticks are quick again before any timeout. So does a command, a late tick, a doubted path, a hole in any log, or a replica that is missing.
Each replica decides alone, and no message has changed. One that has readers ticks and beats as before.

The price is margin. An idle primary may now be 100 ms late with a beat before it is deposed, and not 130. A process that is ever late does not rest, so a crowded machine keeps the old margin.

Six of the nine connections to a peer only add capacity. Their pulses now come every 2 s, and not every 400 ms, which takes a replica from 100 pulses a second to 52.
One that breaks silently while idle is replaced after 3.1 s, and not 1.5. If it carries bytes, Linux still ends it after 1.5 s.

## Measured

One run each, on an idle machine of 32 cores. Processor time is counted in steps of 0.25% for the primary.

    TMPDIR=/dev/shm GOMAXPROCS=8 bin/swarm -harrowgate $PWD/bin/harrowgate -idle -edges 2 -warmup 5s -length 4s

| % of a core; wake-ups a second | primary | backup | edge |
|---|---|---|---|
| rarer pulses alone | 5.25; 1,033 | 3.94; 741 | 1.38; 214 |
| and resting | 2.00; 201 | 1.94; 211 | 1.12; 197 |
| **and one processor, with the kernel's timers** | 1.50; 226 | 1.75; 230 | 1.00; 168 |
| and backups that beat in answer to the primary | 1.75; 180 | 1.69; 190 | 1.25; 159 |

The last was reverted. It makes the backups' beats arrive together, but only where they are as close as on one machine, and it lengthens their silence when the primary fails.

Against 0.6.0, in turn, with the same command. **The aim is met, by the backups only narrowly.** These clusters had two edges and no reader.

| % of a core | primary | backup | edge |
|---|---|---|---|
| 0.6.0 | 6.75, 7.00, 6.75 | 5.31, 5.88, 5.56 | 3.62, 4.00, 3.75 |
| with all of this | 1.75, 1.75, 1.75 | 1.94, 1.81, 1.88 | 1.25, 0.88, 1.12 |

## What failed

- **Beats 40 ms apart, whenever an event came.** Most then left with a peer's beat and not with the tick, so the code for sending ran cold twice as often.
- **A beat at each tick that is 40 ms after the last.** When quick ticks gave way to slow ones the gap reached 80 ms, which ended the peers' rest. The simulator showed a group that rested for half of the time.
- **A rest that ignored the scrub.** A story that scrubs every 5 ms no longer got round the disk. Ticks are now never rarer than the scrub's reads.
