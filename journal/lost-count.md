# When the cluster has lost count of the time

## The problem

After an outage that no node had counted, the primary worked out the time from the wall clocks. [Special cases](clocks.md) had grown round that guess, and several of those fixes had brought another bug.
Writes still ran late: three seeds in 690,000 did, when most wall clocks fell by 2 s in the outage. Five tests showed timely writes that were called late. The simulator's oracle excused both.
An outage of 25 s with clocks set back by 24 s leaves the same disks and readings as one of 1 s, so no guess can be right.

## Options

| option | why or why not |
|---|---|
| Keep guessing, with more cases | See above. |
| Give each deadline the number of the last cold start | It needs a new field, which gateways in the field do not send. It also ends deadlines that an edge has counted for. |
| **Jump the clock past every deadline** | Chosen. It works for every client, since they only ever read that clock. |

The last had been rejected because the wall clocks are nearly always right. But a refusal is safe, and a gateway that kept running retries by itself.

## The rule

A new primary that does not know the clock waits a second for a count. If none comes, it sets the clock 10 days beyond the wall clocks or the log, and logs the sum of its jumps.

| choice | reason |
|---|---|
| 10 days, and deadlines of up to 7 | Gateways may be offline for 72 hours, so a day was too short a limit. Clients count the clock in 64-bit nanoseconds, which end in 2262: a month would allow 2,100 jumps before 2200, and 10 days allow over 6,000. |
| The jump is not in the view's opening | The state machine sees only that entry's header. If the primary died there, its successor would know the clock but not that it had jumped, and every expiry would end. So one later entry has the jump, its sum and the new lead, and nobody is told the clock until that is committed. |
| Every count carries the sum of the jumps | A backup hears the new count before it applies that entry, and would tell an edge an expiry clock 10 days ahead. And a count from a node that missed a jump is known for what it is. |
| Commit numbers follow the clock without its jumps | A salvage from an older disk has fewer jumps, and must still get higher numbers. |
| A count is believed only when a second one, 150 ms later, has taken as long to arrive | One that waited in the socket of a frozen node has lost time. Those are all read at once. This replaced raising each count to the date, and its two rules for backups. |
| The reason is in the log, as a new cause of refusal | A retry must get the same reply. We considered keeping "late" on the wire, since clients of 0.4.0 retry that, and letting newer ones relabel it. But an HTTPS retry would then change its reason. So those clients now report a plain refusal where they used to retry. |

## A wrong guess

`9ef71bdf` believed any confirmed count, whatever the wall clocks said. That let a timely write run when they had been set ahead in the outage.
But the edge of a virtual machine that was frozen for an hour confirms its count just as well, and then writes run an hour late. The replicas see the same in both cases, so this too is a lost count.
Only a majority of all the wall clocks can raise that doubt, and only after a cold start. Doubting at every election would end all expiries whenever a failover met a step of the clocks.

## What broke

Choosing the date had ignored wall clocks that are behind the log, which let one fast clock decide. With that gone, a start with two replicas of three took the date from the one that was in 1970, and refused every certificate.
It now ignores only those that are over 30 days behind.

In 3,500 seeds the new check that no timely write is called late failed once. Format 4 has no reason but "late", and the gateway had rebooted. It now compares the deadline with its own reading of the clock.

A mix of power cuts and reboots, with deadlines on nine writes in ten, failed 5 seeds of 1,100. In each, a write had been given up in format 4, probably for its headers, and was called late when its gateway restarted.

Two other seeds handed over a command after its expiry, just as the cluster turned to format 5. The clock had jumped in format 4, which tells edges no sum of the jumps. An edge heard of the new format from a backup, and gave a gateway an expiry clock that was 10 days ahead.
It now has none until it has read the clock in format 5.

## Cost

A start after a power cut of every node takes a second longer. With an edge that kept running it takes up to half a second longer, for its two counts. A replica that restarts serves edges once it has had two pulses, 200 ms apart.
A plain write costs nothing more.

## A jump before the switch to format 5

An upgraded primary counted a jump that it made in format 4, but edges pass that format's clock on without its jumps. After the switch some nodes therefore had an expiry clock ten days ahead, and a command outlived its expiry (`-focus upgrade,readers -replay 301`).
Checking each count against the log before telling it would have closed that one way. Instead no jump is counted in format 4, when no expiry exists.
The first version of that also called the deadlines late that such a jump had ended (`-focus upgrade,clocks`, seed 9115). Those that ended three days or more before the switch now get `time_unknown`.

## Two losses soon after a step

The date waits 5 s before it follows a step of the wall clocks, but a lost count sets the clock by them at once. The difference went into the log's lead, and a second loss added that lead to the same wall clocks: a step of an hour put the expiry clock two hours ahead.
The date now takes the step when the clock does. `TestTwoLostCountsAddAStepOfTheWallClocksOnce` shows it.
