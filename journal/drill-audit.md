# Auditing a run without a list of its writes

## The problem

A full-scale run makes 25 to 38 million writes, on up to 1,000 load machines that have no coordinator. A shard's
record may take 50 KiB for 300 gateways, which is under two bytes a write. The log is as little use afterwards:
150,000 writes/s fill a data disk in minutes, so retention has removed most records before the run ends. Yet the audit
must name a write that was lost or doubled, and check that replies match records.

## What it does

Every payload can be regenerated from its first 16 bytes, so the observer can judge a record's content, order and
uniqueness alone, as it reads. What it cannot know is what the gateway was told. A shard says that in a count, two
sums and a list of exceptions for each gateway. The observer keeps the same sum, and a byte for each write.

| option | size | why not, or why |
|---|---|---|
| Shards list every reply | about 8 bytes a write, 200 KiB for 300 gateways | Over the limit. |
| One digest for each gateway on both sides | 16 bytes a gateway | Wrong whenever a write ran and its gateway got no reply (a receipt, a reset, the end of the run): the observer's digest has a term that the shard's lacks. It also cannot say which write is missing. |
| A digest for each block of 16 writes | 4 bytes a block on both sides | Leaves the neighbours of every exception unchecked, and a shard's record grows with the run. |
| **That digest, and one byte a write at the observer** | 42 KiB for 300 gateways of `storm`; 1 byte a write | The byte is 0 for "no record" and otherwise a hash of the reply, so it names missing writes, and can be summed over exactly the writes that had replies. |

Only the last was built; the other sizes are arithmetic. Most of the 42 KiB (`TestRecordOf300GatewaysIsSmall`) is not the
audit. It is histograms, and one bit for each millisecond in which the shard had an acknowledgement: the longest gap of
the whole fleet cannot be merged from each shard's longest gap.

Repeated replies are compared on the emulated link, since the client passes on only the first.

## Reading live

Whichever replica's reader is ahead feeds the one ledger, so no single failure blinds it. Each reader also digests its own
replica's records by blocks of commit numbers, and the blocks are compared at the end.

Reading live has a hole: a replica that is wiped *after* its records were read would pass with anything on its disk. So
a replica that was away is read again at the end, and the drill's positions stay put until the log has taken a quarter of its
budget. In a short run that rereads everything. In a long one the report notes what was retired unread.

## Witnesses

Across machines, five replicas and a consumer at 45 MB/s each are 270 MB/s into an observer whose network carries about 250, and one
of those streams leaves the primary, whose network limits the cluster. The observer fell behind, its position pinned the log, the disks
filled, and the drill measured itself. Comparing replicas needs only their block digests, so a witness beside each replica makes those,
and the observer reads one copy for its ledger.

Digests compare only if all readers cut the log at the same commit numbers, and a witness that lost power remembers nothing.

| option | why not, or why |
|---|---|
| Read fewer replicas, or sample | Weakens the audit. |
| Blocks at fixed commit numbers, and a witness ends after a quiet time | The first and last blocks take in records of other runs, and a long outage looks like the end. |
| **The observer puts the run's bounds in a position's name** | Exact bounds that survive any power cut, and the position keeps the records for a late witness. It pins the log afterwards. |

Only the last was built. Witnesses hold no positions, since a dead one's would fill the disks. The observer's trail by 5 s instead, and a
witness that still misses records of a replica that never left makes that replica count as unread.

## Was an evicted session active?

The report counted evictions, and took the table's word that their leases had run out.

| evidence | why not, or why |
|---|---|
| The table reports each victim's idle time | It is the same clock and the same rule that is to be checked. |
| Evictions must not outnumber the gateways' silent leases | It sees victims that never return, but says little where many are silent, and fails a cluster that has other users. Not built. |
| **The gateway's link** | A request cannot run before it is first sent, and log time never outruns real time. So a gateway that is told of its session's end less than a lease after that was wronged, by its own clock alone. |

It adds one counter to a shard's record. Its limit is that it sees only a victim that uses the session again, and only when it is told:
530 of 541 evictions in `evicted` at scale 0.02. With the lease cut to a millisecond behind the gateways' backs, a real cluster was caught for
210 of 228, 192 of 212 and 187 of 212 evictions.

## A record that does not grow with the run

The observer's byte for each write came to 67 MB for 45 million writes, more than could be collected from its machine. Those bytes are random, so they
do not compress.

| option | why not, or why |
|---|---|
| Audit on the observer's machine | Every shard's record would have to go there, and the parts would have to talk to each other. Not built. |
| Drop the bytes, and keep a count | A gateway that missed a reply could no longer have its other replies compared. |
| **Keep the bytes where they can be needed** | A gateway with a missing record always keeps them. About 4 MiB more go first to the gateways that the scenario disturbs. The rest keep a count and their 64-bit digest. |

The observer cannot know which gateways missed a reply, so it can guess wrong. The report then counts the gateways whose replies were not compared. Loss and
doubling are checked for them all the same.

## Three figures that flattered

- **The rate** in the summary counted writes by when they fell due, so an overloaded run that drained later showed the offered rate. It now counts what arrived.
- **The longest gap** was the longest time without an acknowledgement. Slow links kept delivering old answers through a stall, and hid it. It is now the longest time
  in which no answer bore a higher commit number than all before it. Sixteen shards keep that frontier; more add bytes and no precision.
- **Any listed fault excused any two unread replicas.** A run could pass with a lagging replica unread because an edge had been lost. A fault now excuses only the
  replicas that it names, and only if it never ended.

## What went wrong

- **"Lost" meant "not read".** When the observer ran out of time, every write beyond it was reported lost. A shard now keeps each gateway's
  last commit number (the record grew to 43.5 KiB). A write is lost only if the observer passed that, or read a later write of the gateway.
  Otherwise the run fails as not checked in full.
- **The first violation ever reported was the drill's own.** An overloaded full-scale run ended with 31 gateways whose
  replies differed from their records. The drill matched callbacks to writes by counting, and skipped the failures that a
  killed client reports. Where an acknowledged write stood behind a failed one, its reply went to the wrong write. Each
  callback now carries its write's number.
- **The warm-up hid a nine-second stall.** The first run showed a maximum latency of 8.9 s beside a longest wait of 0.46 s.
  The stalled write fell due in the warm-up and was left out; those behind it were acknowledged right after it. A wait now
  counts from the end of the warm-up, whenever it began. The stall was a lost greeting.
- **The greeting is a message.** Treating it as part of the handshake, which is never lost, would have been kinder and
  defensible. The format says every message, and taking it at its word is what found that stall.
- **A position pins the whole log,** not only its prefix, so one left by an earlier drill would fill the disk in the next.
  A drill now moves those along with its own.

## A witness that never finished

On separate machines, a primary that had been killed for 20 s was reported as not read to the end. We no longer had that run's records.
Two runs of `8c068cd` on one machine, with the same kill beside devices that loop, passed their audits, and the replica served every read once it was back.

The drill had two faults that give that report. The witness of a replica that was away reads its whole log a second time after the run. With gigabytes retained it ends
minutes after the others, though the docs said "soon". A merge before then printed exactly the message that we had seen, as leaving out that record confirmed. And a witness gave up
after 20 s without a record, even while its replica was catching up. We think that the first was the cause. A merge now says which record is missing or why it is short, and a witness waits
while its replica makes progress.

## The rules as built

### Violations

| violation | meaning |
|---|---|
| acknowledged write lost | The write has no record. |
| write took effect twice | It has two records, in any sessions. |
| rejected write took effect | The gateway was told that it did not run. |
| writes out of order | A gateway's write ran after a later one of its own. |
| replies to one write differ | Lost and repeated replies count too. |
| reply differs from the record | In commit number, offset, session or request number. |
| record damaged, record that nobody wrote | Its topic, credential or bytes are not the scenario's. |
| records misnumbered | Commit numbers, offsets or request numbers are out of sequence. |
| credential used two sessions at once | An older session wrote after a newer one. |
| gateway wrote in two groups | A credential has records in two replication groups. |
| replicas disagree | In their records, or in their state digests at one commit number. |
| session table over its cap | In any of a replica's ten samples a second. |
| active session evicted | A session ended within a lease of a request that ran, although its gateway had not closed it, registered again or been cloned. |
| consumer saw the wrong records | Too few, too many, other bytes or another order. |
| command's fate differs from what its gateway saw | A [fate](../docs/reference/fleet-commands.md#fates), or a cancellation's list, is untrue of some recipient. |
| process ended by itself | A replica or edge of the drill's own cluster crashed. |
| run could not be checked in full | A part's file is missing, a shard skipped writes, or a reader did not reach the end of the log. |

### When replicas are read

It reads every record from each replica during the run, and reads a replica that was away again at the end. At 50,000 writes/s or more, on the drill's own cluster and with no fault but `cap`, all replicas but one are read afterwards if their logs fit on the disk. `peak` needs 57 GB in `$TMPDIR` for that.
