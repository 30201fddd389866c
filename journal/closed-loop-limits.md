# What limits W1 and W2

The targets are twice dragonboat's rate in W1, and four times in W2. **Both are still missed, and nothing here clearly moved either.**
All runs are `peers run -peer harrowgate -window 4s -read-back=false` on 32 cores, in thousand writes/s. dragonboat was not run again.

## Rooflines

| | W1 | W2 |
|---|---|---|
| measured | 233 | 926 |
| the target, by dragonboat's [last figures](patience.md) | 436 | 1,248 |
| µs of processor time a write: servers; clients | 45; 44 | 13; 13 |
| so at most, on 32 cores | 360 | 1,230 |
| the primary's apply lane allows | 900 | 2,360 |

So neither target can be reached by removing waits alone. Half of the processor time is the clients', which share the machine. In a profile of W1 on six cores, system calls were half of an edge's time and a third of the clients'.
The five replicas together took about a third of all the time.

## What was tried

The first sitting's processors waited 95-186 s for their host in five of its six runs.

| | W2 | W1 |
|---|---|---|
| `fd70f9bd` | 782, 763, 663 | 110, 165, 171 |
| four edges in place of two | 833, 997, 1,047 | 107, 159, 159 |
| a fixed grant of 6 MiB | 817, 796, 872 | |
| an event's goroutine sends at most 16 KiB itself, in place of 256 | 991, 1,035, 1,137 | 169, 168, 253 |
| the last two together | 671, 790, 1,186 | |

A link's reader encrypted each entry for two backups before it read the next batch, which fitted the gain from four edges. So the smaller limit was kept. **A second, quieter sitting did not confirm its gain:**

| | W2 | W1 |
|---|---|---|
| before, `7484b8f3` | 853, 993, 1,023 | 199, 227, 243 |
| after, `3878f044` | 897, 1,046, 926 | 218, 237, 233 |

In that sitting the stored and acknowledged counts were equal. The first did not compare them.

## The next suspect

In W2 a synced append takes 3.3-4.1 ms, and so holds about 1.2 MB. With the larger grant appends took 4.3-5.0 ms, and the rate hardly rose. That suggests a cost for each byte, of about 300 MB/s for each of five logs on one file system.
A run with the logs in memory, or on five disks, would tell. It was not made.

## Against 0.4.0

`c38d5cd4` and `d6833629` ran in turn on 32 cores, for 2 s each.

| writes/s | 0.4.0 | `d6833629` |
|---|---|---|
| 300 writers that wait for each answer | 73,155; 84,909; 91,782 | 75,961; 86,273; 83,360 |
| one such writer | 813; 784; 849 | 768; 875; 881 |

So [the loss that was once seen](patience.md#what-it-costs-others) did not show. In one later run of each, W1 had 251 and 217 thousand writes/s, and [the final runs](figures-of-0.5.0.md#a-wrong-conclusion) showed that the loss is real.
The clients' processor time for a W1 write was the same on three shared cores: 36 and 42 µs, against 35 and 42. Their profiles are flat apart from system calls.
