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

## Not built

- **Sending the two spare backups their entries only every 20 ms** should save a further quarter. But every commit would then wait for the same three disks, and not for the fastest three of five.
- **One system call for a write and its sync** would move work from the process to a kernel thread, unless the device can write through its cache.
