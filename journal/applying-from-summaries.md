# A group's rate and its slow seconds, again

## The problem

After [one-off writes](one-off-writes.md), the applying core still took 0.8 µs a write at its limit, and 1.2 below it. The first and last seconds of a peak were slow, and nobody knew why.
The aims were twice the rate of 0.6.0, and a p99 in the worst second of 30 ms at 700,000 writes a second and 60 ms at 1,200,000.

Figures are from `BenchmarkPeak` with 2,500,000 gateways and three replicas, on idle virtual machines of 32 AMD Zen 3 cores, with logs in memory. Each sitting had another machine, so only figures within a table compare.

## The slow seconds

A temporary build logged each job of a lane that took over 8 ms, beside the slowest tenths of a second.

| second | cause | remedy |
|---|---|---|
| the last few | The machine, not the product. A log in memory soon reaches pages that the virtual machine has never touched, and the host must then fault them in. The log lane went from 25% busy to 90%, with appends of 40 to 60 ms. | Fill and empty `/dev/shm` once before measuring. |
| the first | The benchmark dialled its links after its clock had started. | It dials first. |
| the first | One job of 25 to 45 ms on every replica. By reading, the list of long gaps between records doubled its least length about twenty times, with a pass over 16,384 gaps for each. | It counts first, and makes one pass. The slowest job of that second then took 18 ms. |
| the first | Probably the 65,536 gateways that kept the first slots: each gets its first receipt now, which keeps the scouts out. | None. It happens once in a group's life. |
| any | A checkpoint on the primary, if applying has no room to spare | Quicker applying, below |

The collector is not among them: with 1 GiB of garbage in place of 128 MiB it ran a tenth as often, and the rate was 1,219,000 a second against 1,204,000 to 1,300,000.

## What thirty machines showed

In the peak of `ten-million`, a primary took 1.2 to 3 µs a write on its applying core, and almost no write took the quick way. Those meters come with two writes each, and only a lone write could go without a slot.
So 85,000 to 128,000 sessions a second evicted others, and each left a piece of packed replies. `BenchmarkPeak` had never sent a burst. It now has `-burst`.

Up to three writes now pass, if the credential's last session ran no more than that. A burst that was divided among datagrams ran more than its first datagram brings, so it keeps getting a slot.
Replies that are all in a row need no piece, which saves 87 bytes for such a gateway. **This was not run again on thirty machines.**

## The roofline

| ns a write on the applying core | with tags moved off it, by profile | floor (est.) |
|---|---|---|
| waiting for the receipt's and the topic's pages | 176 | 105, at [52 a page](parallel-apply.md#the-roofline) |
| the rest of prefetching, with 344 bytes of decoded command from another core | 130 | 20 |
| the rules and the answer | 395 | 70, for about 400 instructions |
| memory for answers | 32 | 0 |
| all | 750 | 200 |

So the largest gap was not memory, as the earlier entries had supposed. It was many small functions, each of which read a field of a large structure.

## Steps

| step | what it does | gain by itself |
|---|---|---|
| Decode a proposal while it is replicated, on two goroutines | An entry that need not wait is scouted too. | At 700,000/s, 1.04 µs to 0.82; the first run was also slowed by its log. The highest rate, 1,108,000 to 1,204,000. |
| Enter tags beside the next entry | No outcome depends on them. They reach the digest one entry later. | 0.81 µs to 0.76 and 0.73, and 1,204,000 to 1,300,000 and 1,351,000. No tags at all gave 0.65, and entering them at the entry's end on the same core 0.96. |
| Summaries | The decoder writes 120 bytes for a plain visit, and one function applies those. The answer has an encoder of its own. | On a busy machine, the rules and the answer fell from 300 ns to 160, with the sessions that keep slots at 50. |
| Bursts pass | See above. | With the steps above, 764,000 writes a second to 1,399,000 for bursts of two; one run each, with the faulty buffers below. |
| Keep eight buffers for proposals, and double an agenda as it grows | Growing them was 30% of a real primary's garbage. | They are now under a tenth of it. Not timed. |

`Table.Passes` states the conditions for passing a second time, in place of calling `decide`. Two tests require the same answers, digests and checkpoints from both ways, and they catch 16 planted bugs.

## What failed

| tried | result |
|---|---|
| A thread of its own for the applying core | 1,204,000 a second, against 1,204,000 to 1,300,000 |
| Asking for one receipt and topic with each command, 32 commands ahead | 0.52 and 0.74 s of waiting against 0.51 and 0.53, on a busy machine. A prefetch that misses the page tables holds up what follows it. |
| The first version of the spare buffers | It cleared each buffer's place before reading it, so none was ever used again. The primary collected 17 times a second, and carried no more than before. That spoilt one whole sitting. |
| One record for receipts, tag and topic | Not built. Moving the tags off the core gains as much as merging them would, and merging the topic would save one page, 55 ns. |
| Applying one-off writes on several cores | Not built. Every fortieth command is unusual and may change what the next does, so runs are too short to share out. |

## Results

`9cc0fc74` and `73258b4c` ran in turn, three times each, after `/dev/shm` had been filled once. The later commit also has other work. The highest rate is from `-rate 3000000 -length 4s`, and the p99s from `-length 12s`, for which 0.6.0 was not run.

| | 0.6.0 | now | aim |
|---|---|---|---|
| the highest rate, thousands/s | 681, 661, 672 | 1,494, 1,464, 1,455 | twice: **met**, at 2.2 times; 1,700 on a quicker machine was not shown |
| the applying core's µs a write | 1.46, 1.50, 1.48 | 0.66, 0.67, 0.68 | |
| the worst second's p99 at 700,000/s, ms | | 32, 42, 39 | 30: **missed** |
| the same, without the first second | | 32, 34, 28 | |
| the worst second's p99 at 1,200,000/s | | 89, 106, 96 | 60: **missed** |
| the same, without the first second | | 34, 41, 46 | |

One peak of 60 s at 700,000/s had a consumer that freed the log (`-budget 14000`). Its seconds' p99s had a median of 17 ms, and the worst was 50. The primary's memory rose to 1,631 MiB in 39 s, and stayed there.
Two tries at ten minutes, on an overloaded machine, ended early: one at a `retry_later` after 54 s, and one at a change of primary after 7 minutes. No hour was run.

## What stands in the way

- **The applying core is still the limit:** 0.67 µs times 1,470,000 a second is all of its time. That is three times the floor above. It includes any wait for the decoder or the tags, which was not measured apart, and the final build was not profiled on an idle machine.
- **The first second** is the worst in five runs of six. The likely cause is above: newcomers close the latch. A side index for them would show it.
- **The last entry of a peak often waits 150 to 280 ms,** in five of those six runs, going by how long they took. Too few writes meet it to move a p99. It is not traced: it may be TCP's timers on loopback, or the product's.

## Postponing, at ten million

With ten million gateways at 1,000,000 writes a second, the primary began its checkpoint after 3.6 s with [postponing](postponing-checkpoints.md), and after 4.0 s without. That is one run each, with the faulty buffers above. Loading 1.3 GB uses nearly all of the allowance for a restart.
So there it neither gains nor costs anything. It stays for groups of the target's size: with 2,500,000 gateways it put the checkpoint off from 2.2 s to 8 s, and on thirty machines the checkpoint made the peak's p99.

## The upgrade

`BenchmarkUpgrade -gateways 2500000 -listening 0.8 -rate 100000 -release OLD` has 0.6.0 install the first group's share of ten million gateways, with two million listeners, and upgrades it under load. It fails at a gap of 2 s, or above the 7 GiB that `init` asks for.

This is one run of `4cdfc409`, on a machine with a load average of 35 to 250. It needed no mending.

| step | longest gap, ms | a replica's peak, MiB |
|---|---|---|
| 0.6.0 alone, through a checkpoint of each replica | 1,115 | 1,665 |
| restarting each as the new build | 1,069 | 1,643 |
| the switch to format 7 | 357 | 1,733 |
| through a checkpoint of each in format 7 | 33 | 1,756 |

The first two gaps each came with two changes of primary on the overloaded machine. No record had been released, so the ledger was empty; it would add about 340 MiB.

## Memory

**The aim of 5 GiB is missed, and nothing here changed it:** `BenchmarkState` peaks at 7,042 MiB with ten million listeners. That is 200 bytes a gateway too many, and every idea below would be needed. All are estimates, and none was built.

| idea | bytes a gateway | price |
|---|---|---|
| Sums only in the ledger's larger forks | 45 | Searches for losses become about three times as slow. |
| A receipt of 128 bytes, with a second form for the rare wide one | 40 | Every rule of the table meets two forms. |
| The tag inside the receipt | 36 | It returns to the applying core, and shares the receipt's limit. |
| A position that shares its text and index with its hold | 42 | It ties two tables together. |
| Fuller indexes | 17 | A quarter of lookups read a second line. |
| No links while a table is in place | 16 | A second form of the order, in snapshots too |
