# The apply loop with a million gateways

## The problem

One goroutine applies the log. With 1,000,000 gateways that [yield](yielding.md), every write registers, releases its credential's last receipt, ends
the oldest session and protects that one's receipt. At first that took 1.8 to 2.2 µs, and a checkpoint held it up for 40 to 120 ms after every 256 MiB of log.
A first round of work left 1.1 to 1.3 µs. On [slower machines](at-full-scale.md#a-million-gateways) that was up to 2.8 µs, and they carried 230,000 to 377,000 writes/s of the 500,000 wanted.

The second round aimed to halve it again, with the same state, digests, answers and checkpoints. **A visit of four writes takes half as long now. A visit of one takes 61%, which misses the aim.**

## Results

Before is `e9f3f53`, and after is `7131e53`. The loads are those of `go test ./internal/replica/broker -run - -bench 'Million$'`, in which each entry comes from another core's cache.

The machine, a virtual AMD EPYC, had a load average of 90 to 320, and one program's time moved between 850 and 1,500 ns from one minute to the next. So the programs of a row ran together and took turns
of 100 ms on one core. Each figure is the median entry of one run. The ratios are steady, but the times are high: on a quiet machine the code before took 1.1 to 1.3 µs.

| ns a write | before | after, decoded on the lane | after, decoded ahead | share of before |
|---|---|---|---|---|
| 10,000 topics | 1,983, 2,048, 1,676 | 1,474, 1,541, 1,288 | 1,204, 1,242, 1,016 | 61, 61, 61% |
| the same without huge pages | 2,236, 2,146, 2,091 | 1,657, 1,498, 1,434 | 1,402, 1,262, 1,245 | 63, 59, 60% |
| four writes a visit | 1,181, 1,084, 1,097 | 682, 608, 638 | 601, 526, 561 | 51, 49, 51% |
| 1,000,000 topics, and tags | 2,419, 2,282, 2,046 | 1,871, 1,694, 1,627 | 1,593, 1,569, 1,337 | 66, 69, 65% |

Five real replicas gained less. They shared six cores with their load, and so could not be driven to the lane's limit: at 150,000 writes/s the lane often sleeps, and wakes to a cold cache.
The benchmark is `Million` in `./internal/replica/replicaserver` at that rate, and the builds alternated. Here before is `7131e53` without these changes.

| | before | after |
|---|---|---|
| the primary's apply lane, ns a write | 1,760, 1,850, 1,680 | 1,440, 1,340, 1,390 |
| its decode lane | | 210, 130, 260 |
| all of the primary, µs a write | 9.7, 9.4, 9.9 | 9.5, 10.1, 9.6 |
| all of a backup | 5.4, 5.5, 5.3 | 5.7, 5.1, 5.6 |
| p99 wait, ms | 19, 37, 15 | 28, 11, 28 |
| a lone writer's median wait, ms (`peers run -workload lone`) | 0.90, 0.89, 0.85 | 0.95, 0.84, 0.80 |

On the quiet machine, with all its cores and the logs in memory, `e9f3f53` and `fd22cad` then ran `Million/visits=600000` in turn. Both carried the 600,000 writes/s, the old one only just.

| | before | after |
|---|---|---|
| median wait, ms | 40, 2.5, 26 | 1.8, 1.8, 2.3 |
| p99, ms | 98, 28, 167 | 5.4, 4.4, 6.8 |
| the primary's processor time, µs a write | 4.9, 6.8, 5.8 | 6.9, 7.1, 7.5 |

**The highest rate of five replicas was not measured.** If the slower machines gain in the same proportion, and nothing else limits them, they would carry 380,000 to 620,000 writes/s.

## The roofline

A random load from 256 MiB took 190 to 290 ns if the next had to wait for it. Among many others a prefetch took 5 ns, or 10 without huge pages. A visit touches about 11 cold cache lines on 7 pages:
its credential's bucket, link, two neighbours and record, and its victim's link and record. That is 2,600 ns one after another, and at best 55 to 110 overlapped.

We had taken memory for the limit. It is now mostly instructions. These builds leave work out, so they only bound what a design could gain. They ran with the first row above.

| ns a write | | saved |
|---|---|---|
| everything | 1,204, 1,242, 1,016 | |
| 2,000 gateways on 128 slots, which fit the cache | 780, 853, 671 | 31-35% |
| no answers | 1,121, 1,163, 956 | 6-7% |
| no topics, verdicts, ledger or sweep | 984, 974, 834 | 18-22% |

So no layout of memory can save more than a third. What remains on the lane is the client table, where each visit depends on the one before it: for its victim, for the order of receipts and for the digest.
No function but the prefetch itself has more than a seventh of the time.

## The second round

Each step's figures are from runs of that step's time, side by side or in turns, and can be compared only with each other.

| what was kept | ns a write |
|---|---|
| **Memory is asked for 32 commands at a time** (`ada1dd7`), one link of the chain after another. A prefetch does not wait for its line, but seems to wait for its page walk, and only prefetches that are close together overlap in that. With small pages, in a test loop, one between pieces of work cost 100 ns and one in a group 35 to 40. | 1,457 and 1,440 to 1,272 and 1,311 |
| **Lookups reuse what was found** (`ada1dd7`). A slot remembers where its credential's receipt is, a write tries the topic that its prefetch found, and a request tries the slot just opened. Each guess is checked, and none is replicated. | With the groups, 1,173 and 1,129 to 957 and 902 |
| **Entries that must wait are decoded on another lane** (`ada1dd7`), whole, with their credentials and topics hashed. | 18 to 21% less, in the first row above |
| **Large structures are filled in place** (`ada1dd7`). See the surprises. | 427 to 363 |
| **Earlier replies are prefetched** (`91aa9c9`). Nothing had asked for a victim's ring or a receipt's pieces, and they were two fifths of a visit of four writes. | 698 to 443 |

Decoding ahead had lost once, when it went command by command (`806101c`): 994 ns with it and 915 without. Now the hand-over costs one lock for an entry. The apply lane never waits for it, and decodes whatever is not ready.
An entry is handed over only if another is ahead of it and the job has over 8 KiB, so a quiet replica wakes no other goroutine. At most about 16 MiB of decoded commands wait.
The simulator runs the new lane like the others, before or after the apply lane by chance.

| what was not kept | outcome |
|---|---|
| Decode while an entry waits for its quorum | Not built. It would also run when the apply lane is idle, and entries that a view change replaces would need care. |
| Encode answers on another core | Not built. It could save 7%, less the cost of recording each outcome. |
| Topics, ledger and sweep on another core | Not built. It could save a fifth. But the table decides whether a write runs, and the topic's offset then goes into the table's reply and digest, so one stage would have to guess and undo. |
| Remember each prefetch's result for the lookup that follows (`9244236`) | 1,154, 1,168 and 1,192, against 1,153, 1,186 and 1,191 without. Removed by `6b281b7`. |
| Prefetch the next group of decoded commands (`dfd240b`) | 1,119 and 1,118, against 1,158 and 1,136. Removed by `6b281b7`. |
| Loads in place of prefetch instructions, in groups | 1,820 to 1,930, against 1,240 to 1,320. |
| Groups of 16 or 64, or prefetching to the second cache | 719, 701 and 695, against 691. |
| One loop in assembly over a group's addresses | 931 against 991 with small pages, and 933 against 895 with huge ones. |
| Profile-guided compilation | 1,142, 1,116 and 1,087, against 1,313, 1,219 and 1,124. It needs a profile kept up to date in the repository, and every package compiled again for it. |

With a million topics the sweep's first pass is dearer than these figures show: entering each topic in the ledger took a quarter of the lane while it lasted. That was left alone.

## The first round

`8cd06e8` and `5a58241` ran alternately on 32 cores that ran nothing else. The benchmark then made each entry on the core that applied it.

| | before | after |
|---|---|---|
| ns a write, 10,000 topics | 2,228, 1,859, 1,822 | 1,349, 1,109, 1,301 |
| ns a write, 1,000,000 topics and tags | 3,775, 2,908, 2,944 | 2,282, 1,636, 1,966 |
| an entry's longest wait in a checkpoint, ms: median of seven (worst) | 88 (125), 46 (57), 38 (58) | 15 (35), 19 (29), 24 (45) |
| table and receipts, MiB | 323 | 223 to 228 |
| five replicas of eight cores, logs on tmpfs: thousand writes/s | 291, 350, 294 | 498, 490, 468 |
| the same, with a topic for each gateway, and tags | | 364, 355, 337 |
| the same, and four writes a visit | | 560, 531, 531 |

- **A view copies the order, and a record moves only when it changes** (`f9ee702`). Before, the first change to a page of 32 records copied it. Links lay in the records, so
  a visit changed four scattered pages, and all 150 MiB were copied within a few entries. Capture now takes 1.5 ms instead of 0.3.
- **An index lookup reads one cache line**, with seven cells and their tags. Linear probing had crossed lines, and its loop ended unpredictably.
- **Commands are decoded once**, and tags and the retention sweep are prefetched too.
- **Prefetch instructions in place of loads** (`de8e06e`), then three commands ahead: 2,209 ns at the start, 1,277 with loads and 1,027 with prefetches. It costs two small files of Go assembly.
- **Refusals are prefetched** (`804592c`). Turning a batch away had cost the lane about as much as running it, so an overloaded primary got slower still.
- **A pass of the sweep takes at least 250 ms.** It went over 10,000 topics twenty times a second, for 13% of the lane.
- **A large checkpoint is followed by eight times its size of log** (`7fcb095`). At 98 MiB for each 256, checkpoints had added 38% to the disk's writes. A restart replays more.
- **A lagging lane leaves its answers to another goroutine** (`0a1cc67`). Sending them took 8% of it, besides the wait for the node's lock. This came after the table above.

Collapsing the whole heap into huge pages changed nothing: the best times were 702 to 751 ns before, and 670 to 757 after. Smaller pages for copying, and a log of receipts with compaction,
were only reasoned about. The first still copies every neighbour. The second touches fewer lines, but moves live records.

## Surprises

Go builds a structure field by field, and then copies it in moves of 16 bytes. A processor cannot serve a wide load from narrower stores that are still on their way, so it waits until they have reached
the cache, behind every earlier store. A visit did that about eight times, and in four functions those moves were the hottest instructions. `RegisterInto` and `RequestInto` exist to avoid it.

Indexing through a pointer to an array makes Go check the pointer for nil, by loading the array's first byte. For a page of records that is one more cache miss each time, and it
was among the four hottest instructions. `flat` now adds the offset itself.
