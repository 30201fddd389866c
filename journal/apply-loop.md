# The apply loop with a million gateways

## The problem

One goroutine applies the log. With 1,000,000 gateways that [yield](yielding.md), every write registers, releases its credential's last receipt, ends
the oldest session and protects that one's receipt. At 600,000 writes/s it has 1,670 ns for all that, and took 1,800 to 2,200.
A checkpoint then held it up for 40 to 120 ms, after every 256 MiB of log.

## The roofline

On the AMD EPYC virtual machine, while it was busy, a random load from 256 MiB took 190 to 290 ns if the next had to wait for it, and 8 to 9 ns among many others.
A visit touches about 20 scattered cache lines: in four indexes, three records, their links and neighbours, and the topic. That is 4,000 ns one after another, and 170 overlapped.
The SHA-256 of the credential's name takes 90 ns. A visit to a table that fits the cache took 470 ns, though most of those visits were refused. So the floor is about 650 to 750 ns.

## Results

`8cd06e8` and `5a58241` alternately, three runs each, on a 32-core machine that ran nothing else. The first three rows ran side by side.

| `go test ./internal/replica/broker -run - -bench Million` | before | after |
|---|---|---|
| ns a write, 10,000 topics | 2,228, 1,859, 1,822 | 1,349, 1,109, 1,301 |
| ns a write, 1,000,000 topics and tags | 3,775, 2,908, 2,944 | 2,282, 1,636, 1,966 |
| an entry's longest wait in a checkpoint, ms: median of seven (worst) | 88 (125), 46 (57), 38 (58) | 15 (35), 19 (29), 24 (45) |
| table and receipts, MiB | 323 | 223 to 228 |

`./internal/replica/replicaserver` has the same benchmark for five real replicas of eight cores each, with their logs on tmpfs. Neither commit kept up, so the
rates are the writes offered over the time taken to answer them all.

| thousand writes/s | before | after |
|---|---|---|
| 10,000 topics | 291, 350, 294 | 498, 490, 468 |
| a topic for each gateway, and tags | | 364, 355, 337 |
| the same, four writes a visit | | 560, 531, 531 |

Offered 400,000 writes/s, checkpoints included, the p99 wait was 119, 28 and 38 ms, and the longest 182. That was on the shared machine at a load average
of 20 to 30. At 30 to 60 it was 3,072, 1,327 and 43 ms.

**600,000 is missed.** Apply is still the limit. A quarter of its time is in the prefetch instructions themselves, most likely waiting for page
walks, and the rest is spread evenly.

## What was changed

- **A view copies the order, and a record moves only when it changes** (`f9ee702`). Before, the first change to a page of 32 records copied it. Links lay in the records, so
  a visit changed four scattered pages, and all 150 MiB were copied within a few entries. Capture now takes 1.5 ms instead of 0.3.
- **An index lookup reads one cache line**, with seven cells and their tags. Linear probing had crossed lines, and its loop ended unpredictably.
- **Commands are decoded once**, and tags and the retention sweep are prefetched too.
- **Prefetch instructions, three commands ahead** (`de8e06e`). Loads in a loop overlap with each other but not with the work, since they must finish before
  anything after them does. Side by side on the busy machine: 2,209 ns at the start, 1,277 with loads, 1,027 with prefetches. It costs two small files of Go assembly.
- **Refusals are prefetched** (`804592c`). Turning a batch away had cost the lane about as much as running it, so an overloaded primary got slower still.
- **A pass of the sweep takes at least 250 ms.** It went over 10,000 topics twenty times a second, for 13% of the lane.
- **A large checkpoint is followed by eight times its size of log** (`7fcb095`). At 98 MiB for each 256, checkpoints had added 38% to the disk's writes. A restart replays more.
- **A lagging lane leaves its answers to another goroutine** (`0a1cc67`). They took 8% of it, besides the wait for the node's lock. This came after the tables above.

## What did not work

- **Decoding on another core** (`806101c`, removed by the next commit). Decoding and hashing are a quarter of the lane's time, and need no state. But side by side the lane
  took 994 ns with the helper and 915 without, and in real replicas about 1,600 and 1,500. What it decodes must cross between caches, and on a busy machine it did only half of the
  commands in time. It was not tried on a quiet one.
- **More huge pages.** Collapsing the whole heap into them changed nothing: the best times were 702 to 751 ns before, and 670 to 757 after.
- **Smaller pages for copying**, and a log of receipts with compaction, were only reasoned about. The first still copies every neighbour. The second touches fewer lines, but moves live records.

## A surprise

Indexing through a pointer to an array makes Go check the pointer for nil, by loading the array's first byte. For a page of records that is one more cache miss each time, and it
was among the four hottest instructions. `flat` now adds the offset itself.
