# Clocks

What this page says of cold starts was later replaced by [one rule](lost-count.md).

## The problem

A deadline was a time on one clock, the median of the replicas' wall clocks, which also dated records and never fell in the log. Six faults came from that,
and from what gateways assumed of their own clocks. Each was reproduced at `8c068cd`:

- A gateway that was suspended ran a command late, and then refused fresh ones for five minutes. The monotonic clocks of Go and Python stop in a suspend.
- Replicas' clocks that were corrected from 20 s ahead gave every deadline 20 s more.
- Three replicas that were a year ahead for two seconds misdated every later record, and refused every deadline, for a year.
- An outbox had one offset for all its writes, so one run without a link made them all late.
- `publish --deadline` began to count only once it had connected.
- Certificates were judged by each machine's own clock. A slow edge let an expired one in, and a slow gateway was locked out.

## The cluster's clock

The options were judged on paper, and only the last was built.

| option | against |
|---|---|
| Let the one clock fall | It mends the dates. Every reading that a client holds still stretches its deadlines by the correction. |
| Number the corrections, and refuse a deadline from before the last | It is safe, but refuses timely writes, needs a new field in every deadline, and leaves released clients refused for five minutes. |
| Never follow a step of the wall clocks | A cluster that started with a wrong date would keep it. |
| **Two times: a clock that counts real time, and a date** | A command in the log whenever the date is set, and dates that can fall. |

The clock is what entries and pongs already carried, so released clients gain without a change. Replicas tell each other their count in each pulse, and edges in each ping.
The highest count holds, since delay can only lower one. A median of delayed counts would lose a little in every round.

The date is the clock less a lead, which the primary logs when it is off by more than 250 ms. Smaller differences are slewed away at 100 ppm, which is within the 200 ppm that
clients allow for drift. A step is believed after 5 s, or at once if it undoes the last. So a brief slip misdates nothing, and ends no certificate or ticket.

If every replica and every edge stops, only the wall clocks can say for how long. If they have been set back behind the log meanwhile, the outage counts as a day. If they have been
set back by less than the outage, nothing can know, and deadlines from before it last that much longer.

Reading from a time used to bisect one rising sequence. It now bisects each stretch between falls.

## The gateway's clocks

Linux has a clock that counts suspends, but Go reaches it only by a system call. Every suspend moves the wall clock away from the monotonic one, and `time.Now` gives both,
so the client asks the kernel only when they have moved apart. Elsewhere any jump ahead counts as a suspend, which can refuse a write and cannot stretch a deadline.

A pong that waits out a suspend shows a time that is long past. A reading now keeps its round trip as its doubt, and serves only deadlines that are further off than that.

A write that is stored offline has no reading of its own. Trusting the wall clock, if it agrees with the cluster's before and after, would run most such writes in time. It would also run
one late whenever the clock was ahead for just that boot. Only two things are certain, and the outbox keeps both for each run: the uptime, for as long as the machine does not reboot, and
that the run began after the last reading. So a write that is stored offline and then meets a reboot loses the time between that reading and the start of its run.

## Certificates

A client cannot learn the cluster's time before it has verified an edge. Ignoring dates altogether would let a stolen edge certificate work for ever. So only the start of a certificate is ignored,
and the client's clock is believed unless it says that the client's own certificate is not valid. One case is left: a gateway with no ticket, whose clock is past the end of the edge's certificate and not
past that of its own. It cannot tell that from a certificate that has really expired.

## What went wrong

- The first stories for the edge's count and for an outage of unknown length passed with those rules taken out. In one the gateway read the clock again before it mattered, and in the other it gave the write up by its own timer.
  Both now have a write waiting at the edge.
- 1,500 seeds did not catch a planted bug that trusted the wall clock of an offline run. It takes two reboots within one deadline, and now has a story.

## Two late writes in a million seeds

At `3cbdfa0` two seeds ran a write after its deadline.

| seed | what happened |
|---|---|
| 70357008 | No wall clock was wrong. An edge restarted, and then the restarted replicas' first counts of the clock were 2.7 s and 0.92 s low. They kept the higher, so the clock stayed 0.92 s slow. We infer that the edge's first reading had been delayed. |
| 72912654 | Wall clocks had been stepped, and four replicas came back 1.9 s slow. The fifth had the right count, but was cut off from them. |

Since `0f57601f` a cold start takes the higher of the counts and the date plus the lead. That refuses timely writes when most wall clocks jump ahead during an outage, which is the safer mistake.
The clock then loses only the lesser of two things: what the best count lost on its way, and how far the date fell. If both happen at once, a write can still be late.

The oracle now counts a replica that the others start without as down, since they cannot hear its count. That is an excuse, and no mending.
At `0f57601` without the excuse, seed 70357008 passes and seed 72912654 still runs its write 0.2 s late.

That seed is the known limit: nothing in reach has counted the outage, and the wall clocks were set back by less than it. The only remedy would be to count every such outage as a day, which ends every
deadline from before it, though the wall clocks are nearly always right. We did not take it. The reference said that the clock outlasts any fault that leaves a node running, and now says that the node must be in reach.

The date also hid two planted bugs in the edge's count, so the story of the frozen edge now sets the wall clocks back (`10aeef3`). It catches both again.

## What the date's bound got wrong

Every replica raised its count to its own date, and the highest count holds. But only the candidate must hear all replicas at a cold start. A backup that has heard two others takes the median of three, so in a story two wall clocks
of five put the cluster's clock a year ahead, for good. A backup now uses its date in this way only once it has read all wall clocks but one.

`0f57601` also mended the lead. The primary compared it with the last one applied, so a step that was undone while its entry was in flight was not taken back in time, and misdated records. It now compares it with the last one proposed.

## A day that was told and then lost

Seed 92420453 ran a write 3.4 s late. A cold start had counted its outage as a day, and an edge gave that clock to a gateway before any entry held it.
A second cold start lost the day, so the gateway's deadline lay a day ahead. Edges are now told the clock without that day until it has been committed.
A deadline that is set in those few milliseconds is refused as late. Telling them no clock at all was tried first, and dropped: an edge would have had no date, and `GET /v1/time` would have said 1970.

## A raise that a backup made

Seed 120560752, at `89c7daf`, ran a write 1.1 s late. All wall clocks stepped 2 s ahead during a cold start. The primary logged a lead of -2 s, but backups that had yet to apply it raised the clock to the date.
A gateway set a deadline by that. Then every node restarted, and the next cold start used the logged lead, so the clock fell by 2 s.
That was the second fault to come from a backup's raise, so only a primary now makes it. A backup that becomes the primary makes it too, unless it has served for 2 s and its count was not behind the date of all the wall clocks.
We first left out that last condition, guessing that 2 s of pulses always bring the primary's count. [A review showed](promise-check.md#a-late-write-that-0bc2ae3-allows) that they do not if the primary has died,
and [the next](promise-check.md#a-late-write-that-2bda7da-allows) that a date from only some wall clocks proves nothing.

## A hunt among cold starts

The oracle was narrowed to excuse only as much as the median wall clock had been set back. It was run on a mix that is not committed: every seed crashes all replicas, nine writes in ten
have deadlines, and the other faults are pauses, partitions, reboots, starts without some replicas and stepped clocks. Of 17,500 seeds, 24 failed.

| seeds | failure | outcome |
|---|---|---|
| 21 | A record's time fell, though no clock had been set back. We infer, from three traces of a shorter run, that one primary had followed a step ahead and the next had not. | The reference said that this could not happen, and is corrected. The oracle allows a fall of the steps' sum, and 0.5 s. |
| 2 | A write was late by 0.21 s and by 0.85 s, in runs that began in format 2. Three clocks of five were ahead, and the cluster started without one of the three. We infer that the median fell. | Not mended. In format 2 the clock is the date, so such runs have the same allowance. |
| 1 | A reader stood still for 10 s. | Not traced. |

With those two allowances, 4,000 new seeds of that mix passed, and 2,100 of the usual one. In a run that begins in format 3, a step ahead excuses no late write.
