# Headers and expiry

## The problem

A deadline bounds when a write is stored. It cannot keep a device from acting late, for two reasons. A write that a quorum may have acknowledged must
survive however late the next election is, and in the simulator one with a deadline of 1 s ran 59 s late after a power cut. And a device that was
offline reads a punctual command hours later: the valve example checked no time at all, and the manual left the check to a device whose clock may be in 1970.

Separately, a record had nowhere to keep MQTT 5 properties, so such messages were refused.

## Which clock

| option | why not |
|---|---|
| The cluster's date | It follows the replicas' wall clocks backwards, so a command could expire and then be valid again. |
| The clock for deadlines | It jumps by days when its count is lost, so that every earlier deadline ends. A command that is meant to wait a week would end with any total outage. |
| A length of time, counted from the record's entry | The write may wait for hours before it has an entry. The writer could shorten the length at each repeat, but not in a copy that is already on its way. |
| **The clock for deadlines, less its jumps** | Chosen. It counts real time and never falls in the log. Its price is that across a total outage it must trust most wall clocks. |

A writer reads both clocks from one `Pong`. The outbox's timetable needed a second skew for each run, and its section of the saved state was nearly full
(1,503 of 1,536 bytes at worst, with the change). Halving the boot's id to 64 bits made the room, so it still keeps 17 runs.

## Who judges, and by what

Stamping needs a time that is never ahead. Judging needs one that is never behind. Every count in the system was of the first kind, since delay only lowers a reading.

| option | |
|---|---|
| The edge's own count | It is behind by the delay of the primary's messages, without a bound, and an edge that is cut off cannot tell. Kept for the back office's marks. |
| The replica that serves the read | The record then waits in the edge's feed for up to 10 s. |
| **A barrier's round trip** | Chosen. Readers already share barriers, and a barrier costs a round of heartbeats and no disk. Its answer brings the primary's clock. |

My first plan took the clock from the barrier's log entry, which would have made every expiry that was ever reported a fact in the log. Barriers have not been
logged since format 3, so that a full disk does not stop readers. So "expired is final" holds across a total outage only under the condition on wall clocks.

## Strict finality cannot be had in order

I first designed three outcomes: a payload if even the latest possible time is before the expiry, a notice if even the earliest is after it, and otherwise wait.
No two edges could then disagree. It fails on paper for commands that follow each other more closely than the doubt is wide. A gateway that returns after a long
absence meets the command that is expiring just now. While it waits for that one, the next enters the doubt, and so on: it follows the horizon for ever, and gets no
valid command. Two commands a second on a link of 600 ms would do it. So doubt ends a command early, and is kept small and stated.

## How a client counts

| option | |
|---|---|
| The time left when the edge sends | The frame may then lie in a socket or a frozen process for any time. |
| An upper bound on the cluster's clock, from pings | More state and more traffic on a listener that is meant to be silent for minutes. |
| **The life, counted from the `Fetch`** | Chosen. The client sent the fetch no later than the edge got it, so the sum is safe whatever happened since. It needs no reading, and the MQTT and HTTPS doors use the same rule for their own queues. |

Its error is the time that the fetch took to arrive. That is usually milliseconds, but a listener's fetch may have been repeated through half a minute without signal, and
then stands for minutes. So a command that seems dead on arrival is fetched once more.

## Notices

A notice is a record without a payload, and a program that was written before notices would run it as an empty command. Many commands are told by their topic alone.
So the Go and Python clients keep notices out of a batch's records, HTTPS sends them only on request, and `consume` puts them on standard error.

## Headers and retries

Tags and deadlines are outside the checksum, so a repeat may differ in them. Headers are inside it: two MQTT requests may differ only in their correlation data, and taking
the second for a repeat would lose it in silence. The cost is that a caller who puts a fresh trace id on each retry gets `conflict`, which at least says so.
The expiry stays outside, since a client restates it from each new reading.

Headers count towards the payload's limit. A limit of their own on top would have raised the largest frame, which edges of 0.4.0 and firmware have built in.

## What a plain record pays

No bytes, and no allocations in the broker's benchmarks. The structures that hold a decoded write and record have grown. The best of 25 short runs on a busy machine, alternating with 0.4.0, in nanoseconds:

| | 0.4.0 | now |
|---|---|---|
| decode a submit of 16 writes | 210 | 198 |
| pack it | 171 | 179 |
| unpack it | 193 | 198 |
| encode and decode one record | 32 | 27 |

That missed a cost. In `BenchmarkRead`, best of 24, reading every record took 45.5 ms against 40.3, and 100 topics 29.0 against 26.2. A profile pointed to the copy of the larger
write in `Submit.Decode`. Filled in place, the best of 36 were 40.6 against 41.7, and 27.1 against 25.9. The machine's load average was over 100, and the build had other changes to the read path.

## What the checks found

The first stories caught 9 of 13 planted bugs. Three needed new stories: a listener whose edge has sent no barrier for seconds, an edge that freezes with a barrier under way, and a
reboot after the two clocks have parted. The fourth did not compile. Writing the oracle for finality showed that an edge which froze during its second barrier could call a command expired early without a bound.
It now gives up after 2 s whatever has arrived.

## The rules as built

### Judging expiry

Every door's records pass through `reads/expiry.go`, which rewrites an answer for its reader if it has headers or an [expiry](../docs/reference/expiry.md). Other answers are passed on untouched.

An edge's own count of the cluster's clock is behind by the delay of the primary's messages. That is safe for stamping a write, and not for handing one over.
So a gateway's answer with a command that may still be valid waits for the next barrier. The primary puts its expiry clock into the barrier's answer, and the edge adds the whole round trip.
If that round trip took over 20 ms, and adding it is all that makes a command expire, the edge waits for one more barrier. After 2 s the gateway is told to retry. All the readers of an edge share each barrier.

Each record carries the time that it has left, counted from when its reader sent the `Fetch`. The door, and then the client, each subtract the time on their own timer before they hand it on: see `wire.Record.Age`.

An edge's copy of the cluster's clock is slightly behind, so it cannot show that a command is still valid. Before an edge hands over a command with an [expiry](../docs/reference/expiry.md), it therefore asks the primary for the time, and adds the whole round trip. `reads/expiry.go` does that for every protocol.
