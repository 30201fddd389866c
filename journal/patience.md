# Patience: how long a write waits for others

## The problem

At everyday loads a replica's time followed the number of entries, and not the number of writes. A profile at 15,000 writes/s had 9% of it in applying the log.
The rest was system calls, waking threads and syncs: on these virtual machines one entry costs each replica several hundred microseconds, whatever it holds.
Each write also took about 1,000 bytes on each disk, for 400 of log. A fixed pause of 4 ms was known to save 38%, but it is several times a lone writer's whole wait.

## Who may wait

| rule | outcome |
|---|---|
| By the load | Not built. 2,000 writers that each wait for their answers look like a fleet, and so does one fast writer beside a fleet. |
| By gateways' round trips | Not built. Datagrams do not carry them, and gateways in the field cannot be changed. |
| By each credential's time between commands | Chosen. It is at least the round trip of a writer that waits for answers, and a wait of a sixteenth of it slows that writer by little. The edge sees it without help. |

An edge cannot remember ten million senders, and need not: one that it does not know is slow. It has 4,096 slots, in which a frequent sender keeps its place against rare ones.

Two first guesses were wrong:

- **An average alone recognises a fast writer too slowly.** With a limit of 8 ms, its twenty-first write still waited. A quicker average would take meters that write five times a second, at random, for fast ones. So four short intervals in a row now end a sender's patience at once.
- **Equal waits at the edge and at the primary are not the cheapest.** An entry costs five replicas a sync, and a batch costs two processes a packet. So the primary waits longer.

## What each step gained

These ran on six cores of a machine whose load average was 40 to 150, so they show processor time and bytes, and say nothing of latency.
The load was a warm drill of 30,000 uneven meters on links of 40-120 ms, at 15,000 writes/s through four edges. Every audit passed. Each cell lists all runs.

| | all replicas' µs a write | bytes on each disk | TCP packets a write |
|---|---|---|---|
| before, `c8153e5e` | 147, 142 | 1,011, 967 | 1.99, 1.73 |
| 4 ms at both, with the first step of the next table, `fed1af0f` | 126, 105 | 847, 832 | 0.95, 0.94 |
| 7 ms at the primary, and no zeros ahead of appends over 16 KiB | 92 | 522 | 0.86 |
| slower ticks on backups, `0219e096` | 91 | 514 | 0.82 |

Nearly all of that is a cost for each second, so it falls with the rate. Two smaller changes came with the first step, and were not measured alone.
Edges send backups no copies of patient batches until the group takes 48 MiB/s, since eight edges' copies are 32 packets where relaying takes four. And no message announces the commit of a patient entry, since the next one carries it.

## An idle replica

A profile put 60% of an idle replica's time in Go's scheduler and its monitoring thread, and 8% in the tick itself. These are five idle replicas together, alternated:

| | cores | thousand context switches in 4 s |
|---|---|---|
| before | 0.47, 0.51 | 65, 78 |
| all timers on one grid, and socket calls kept from the scheduler | 0.37, 0.41 | 41, 42 |
| a backup without readers ticks every 10 ms while it hears its primary | 0.33, 0.34 | 33, 32 |

What is left is mostly beats, 50 a second between each two replicas. Fewer would delay a failover.

## The trade against the p99

The waits above were too long. The datagram door also came to rest for the whole patience, and the three waits added up. These are `harrowgate drill bench/scenarios/everyday.toml` on 32 cores, with every audit passed. The links' own p99 is 114 ms.

| door; uplink; primary, ms | p50, ms | p99 | p99 in the 10 s of the primary's death | servers' µs a write | of which replicas |
|---|---|---|---|---|---|
| none, `c38d5cd4`, with a second round trip | 93 | 213 | 211 | 237 | 103 |
| 8; 4; 7, `74694f8e` | 97 | 133 | 133 | 145 | 51 |
| 3; 2; 4, `44c363bd` | 92, 102, 92 | 127, 512, 127 | 126, 178, 127 | 162, 179, 163 | 58, 64, 58 |

The first two rows are from other sittings, and their third and last figures from one run each of `c38d5cd4` and `877d7eae`. In the last row the machine's processors waited 310, 535 and 89 s for their host's.
The last row was chosen: it meets the target of 130 ms in two runs of three, for about 18 µs a write. The target of 100 µs is missed. Edges take 105, of which the first handshakes are an estimated 55.

**A write with a deadline could wait for ever.** It must closely follow a commit, so a quiet primary first logs an empty entry, and that began the pause anew. The simulator found it. A proposal now pauses once.

## What it costs others

From `bench/peers`, alternated on that machine. Only the third pair ran with little waiting for the host. The later commit has every other change of those hours too.

| | `c8153e5e` | `44c363bd` |
|---|---|---|
| `lone`, writes/s | 792, 709, 818 | 731, 691, 694 |
| `leader-killed`: longest gap, ms | 20, 34, 13 | 18, 31, 15 |
| its p50, ms | 4.3, 143, 3.9 | 78, 30, 8.7 |
| its p99 from the death on, ms | 11, 450, 9.3 | 345, 201, 14.3 |

Those clients write every 67 ms over loopback, so they have patience, and it about doubles their wait.

**W1 and the lone writer were slower in those runs, and the cause was not found.** With 300 connections on six shared cores, W1 carried 59, 57 and 55 thousand writes/s before, and 48, 47 and 46 after.
With patience turned off it carried 53, 48 and 51, so patience may be a third of the loss. With ordinary socket calls it carried 46, 48 and 41. Just after the pace was built, it carried 47 and 57 against 49 and 59.

### A second comparison did not reproduce the loss

These are alternated runs of `peers run -peer harrowgate -window 1s -read-back=false` on a shared machine. The clients were main's (`58d6f92b` or just after) unless stated. Stored and acknowledged counts were equal.

| W1 in thousand writes/s, `lone` in writes/s | `c8153e5e`, its own clients | `c8153e5e` | `fed1af0f` | `44c363bd` | main |
|---|---|---|---|---|---|
| W1, 300 connections, 6 cores | | 52, 50, 55 | | 54, 59, 52 | 45, 48, 55 |
| W1, 300 connections, 16 cores | 108, 108, 114 | 121, 114, 120 | 119, 111, 118 | | 107, 104, 123 |
| W1, 2,000 connections, 16 cores | | 205, 215, 192 | | | 208, 224, 173 |
| `lone`, 16 cores | 971, 991, 1108 | 1212, 1021, 933 | 980, 1147, 956 | | 1247, 1124, 948 |
| earlier, on a busier machine: W1, 300, 16 cores | | 18, 80, 128 | 101, 153 | 101, 99 | 32, 116, 129 |
| likewise `lone` | | 590 | 908 | 932 | 1136, 967 |

The busier runs also had `56884fd6` (W1 92, 151; `lone` 869), `57434ae1` (89, 119; 1027) and `55f1ca27` (87, 129; 884).
Main's ranges overlap those of `c8153e5e` in the first four rows, so there was no step to bisect. With 300 connections its medians are 8% and 11% lower, and runs this short and noisy cannot exclude such a loss. No profile was taken.

## W1 and W2, sustained

At `44c363bd`, in turn with `dragonboat-noop-tls` in windows of 5 s. W2 ran with `-window 30s -max-log-bytes 2000000000 -read-back=false`. The stored and acknowledged counts were equal.

| thousand writes/s | Harrowgate | dragonboat | ratio of medians | target |
|---|---|---|---|---|
| W2 | 1,035; 1,052; 1,069 | 200; 312; 349 | 3.4 | 4, for 60 s |
| W1 | 225; 249; 249 | 196; 218; 245 | 1.1 | 2 |

W2 did not fall with time: its 5 s periods lay between 852 and 1,203, with no trend. It wrote 1.4 GiB/s to a disk that took 4.2-5.2 from `peers disk -sustain 20s`.
The fall that was reported was therefore not reproduced, and nothing here is known to have fixed it. It fits the [burst allowance](against-peers.md#w2-and-the-disk) of some hosts' disks.

Neither miss is traced to the hardware. W2 kept 22-23 of 32 cores busy and W1 18-19, half of them for the clients. A W2 write spends 24 of its 29 ms between reaching the edge and its answer there, so some single stage in that part is the next thing to look for.

## Not built

- **Sending the two spare backups their entries only every 20 ms** should save a further quarter. But every commit would then wait for the same three disks, and not for the fastest three of five.
- **One system call for a write and its sync** would move work from the process to a kernel thread, unless the device can write through its cache.
