# Questions about the fleet

## The problem

A model that tried the product in the role of a utility could not learn which gateways were silent, whether batch 4411 was stored once 4412 was, or a meter's latest reading, and had no metric for a consumer's lag.
A replica with ten million gateways had under 1 GiB to spare, and applying was the bottleneck of writes.

## What is remembered

Only the last option was built. The others were rejected by reasoning.

| option | verdict |
|---|---|
| Derive silence from topics, which have their last commit number | Free, but wrong for a shared topic, and old commit numbers have no dates. |
| Search the log for a tag | The log is released as soon as it is read, and is indexed by topic, not by writer. |
| A second table of the gateways whose tags have gaps | A fleet whose tags are times has a gap at each write, and so a second cache miss. |
| 8 more bytes in the table of tags | After the date, 32 bits hold only the latest gap. |
| 16 more bytes: a date, the highest run, and 63 bits of earlier lengths | Chosen. A tag that rises by one is an increment, and a gap is a shift. |

"No" is given only when nothing can have escaped the table. So a gateway that stored tags in format 4, and every gateway of a group that has gone back in time, gets "unknown" with the reason for ever.
Assuming that tags rise would allow more, and would be wrong for a gateway whose counter was reset.

## What it costs

All figures are from three cores of a shared machine under a load average of 80 or more. No quiet machine was free.
Commits da87e9ac and e403e1e7 ran alternately, with `BenchmarkState -gateways 1000000 -writes 2000000 -listening 0.2`. For the rows without tags, the benchmark's tag was edited out.

| writes | ns a write, before | after | loaded MiB | checkpoint MiB |
|---|---|---|---|---|
| with tags | 1483, 1292, 1208 | 1476, 1496, 1333 | 515 to 531 | 144 to 147 |
| without | 1209, 1198, 1122 | 1304, 1377, 1292 | 463 to 531 | 125 to 147 |

Those times are too noisy to settle it: a fourth pair with tags, of four million writes, gave 1476 before and 1389 after.
Its profiles put the table of tags, prefetching included, at 42 ns a write before and 38 after, from about 16 samples each. Writes without tags had paid nothing, and now pay 58 ns by the profile and 95 to 180 by the runs.

## Asking

The tables have only hashes, so the asker brings the names. A replica looks up 4,096 at a time between entries, which took 110 to 150 ns each. Backups are asked first, once they have reached the primary's commit number.

`BenchmarkQuestions` runs the real command against the real operators' server, with one state of ten million gateways behind three ports. Three real replicas did not fit the disk that was available.

| ten million names | seconds, in three runs of the benchmark |
|---|---|
| from the register, 2% listed | 5.1, 5.2, 4.6; 5.2, 4.9, 5.1; 4.4, 4.6, 4.4 |
| from the register, all listed | 8.0; 9.5; 8.0 |
| from `--list` | 20.6; 18.5; 13.3 |

`--list` missed the target of 10 s, in the parser of lists. The first guess was its regular expressions, and commit d8eba358 says so wrongly: guarding them gained 2 s.
A profile then showed the map that finds repeats, and a flat index gained 5 s more.
Over half of the parser's remaining time was that index's cache misses. `6dc56474` sizes it first and prefetches 32 names at a time, which took `BenchmarkParse` from 7.2 and 7.3 s to 3.5 and 4.3, on three shared cores.
Asking while parsing was not built, so a list with a bad row is still refused before anything is printed.

## Newest records

Keeping each topic's last payload in the state would take gigabytes. A flag on a fetch would have the readers' goroutines use the table of topics, and would give a topic twice or never if it were written during the scan.
So a replica lists the commit numbers at one moment, and the edge gets them by ordinary reads. That leaves expiry, hand-overs and a split's division of records in one place.
A gateway's reads cover one record each, since a wider one would count a superseded fleet command as handed over.

The list takes a pass over all topics, 150 to 160 ms for ten million. The ledger's tree could find a prefix at once, but lacks the topics that the sweep has yet to enter.
The first test across a split found that such a call was taken for a reader without a cursor, and made `split` refuse.

## Lag

For the same reason the ledger cannot say whether a consumer has an unread record. The metric takes a pass too, 51 to 69 ms for ten million topics and a consumer that has read them all.
Log time stands still without entries, so the time since the last entry is added. Otherwise a stuck consumer's lag would stop growing when the disk filled.

## The rules as built

### Remembered tags

It has 63 bits for the gaps and runs below that.
A gap or run of one tag takes one bit, and a longer one takes 7 plus the binary logarithm of its length. That is about three missing batches, or the last three tags if they are times in microseconds.
