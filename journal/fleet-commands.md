# Commands for a whole fleet

## The problem

A trial as a new user took 8.9 s to store 50,000 commands, because one credential has 16 writes in flight. It could tell who had a command only by comparing positions, which left out 42,000 gateways that had never listened.
Its only way to cancel was a discard, which a gateway that is already reading does not see in time. The target is a million recipients in 10 s, each with a known fate.

## Sending

Only the chosen option was built. The others' figures are arithmetic, for a million names of 14 bytes and a payload of 192.

| option | |
|---|---|
| Many credentials, each with its window | A control room would need hundreds over a link of 60 ms, and an outbox for each to send nothing twice. |
| The edge turns a list into ordinary writes | About 280 MB of log, on every replica. |
| One record on a shared topic, and a list beside it | Every gateway would have to follow that topic, and a 0.4.0 or MQTT client could not be told that it is not meant. |
| **One log command for up to 1,024 names, which uses a commit number for each** | Chosen. About 15 MB of log. Readers see ordinary records, so the index, the feed, retention and every client are as they were. |

A part is known by its command's id and its place in the list, so a repeat needs no session, and may come from another credential or machine. A digest of the topic, payload and list fixes the recipients with the first part.

## Cancelling

| option | |
|---|---|
| Tell every edge, and wait for each to confirm or for its lease to end | A frozen edge delays the answer by a lease. A dead one takes with it the list of gateways that it had served, so every gateway would have to be named. |
| Let the barrier that already precedes a hand-over bring the cancelled ids | It stops delivery at once, and costs no log. But nobody knows who had the command and has not confirmed it. |
| **Log each hand-over before it happens** | Chosen. A cancellation is one entry, and the log has the exact list of those who may have had the command. Expiry is final for the same reason. |

The price is 16 bytes of log for each hand-over, and a commit where an expiring command waited for a barrier. While the disks of a majority are stalled, no fleet command is delivered.
An edge has one such request under way, for all its readers, so a command waits for at most two commits.

## What "delivered" can prove

My first rule was "permitted, and then the position passed". It is wrong whenever the gateway passes something other than the payload: the first answer is lost and the second is a notice, the payload expires in a client's queue, a limit releases the record, or an MQTT client's packets are too small.
The log sees the first and third, and the edge tells it of the fourth. For the second it used to guess: a confirmation later than 2 s before the expiry, the most by which an edge can be early, gave `may_have_had`. So a command with a short life, or a slow valve, was never `delivered`.

| way to be exact | |
|---|---|
| Each advance lists the commands that were handed over | It lengthens every confirmation, and does nothing for HTTPS or clients of 0.4.0. |
| **Whoever withholds a permitted payload tells the log** | Chosen, since that is the rare case. The edge asks for the permit again and says so. The MQTT and HTTPS doors read the record again. Our clients put a range of commit numbers in their next advance. |

A client can let a command lapse, restart, and commit its saved cursor. So the range also covers whatever the committing process has not itself read. The Python client had made no such mark on a cluster of several groups.
My first version left the range out if the position had been opened in format 4, and so called a lapsed command `delivered`. The simulator found it.

## Recipients that will never confirm

A revoked gateway, a discarded record or a skipped one left a recipient `pending`, so `status --follow` never ended and the command could never be forgotten.
An index from every gateway to its records would settle them at the event, but takes about 60 bytes a recipient where the table takes 15. A review looks at the unconfirmed ones instead, when somebody asks for the status.
Its result, `missed`, is not final and refuses no permit. A final fate would have kept a command from a replacement device that is issued a day after the revocation.

## What went wrong

- The decoder built each recipient's topic in one buffer. The log's index kept a pointer to the previous topic to skip repeats, so it saw every name of equal length as a repeat, and indexed only the first. A gateway that read from the log passed its command without a word. Five process tests missed it, and the simulator's 11th seed found it.
- I marked a recipient's record by having no session. Verdicts give such a record its own commit number as one, so at first no edge asked for any permit.
- That mark on an advance was at first one bit, which put in doubt every expiring command that the advance passed. A gateway that gets its power back reads several at once, and the drill's audit found 226 timely confirmations called `may_have_had`. The mark now names a command, and covers only those that expire no later.
- The simulator's first oracle took the fault list to say whether a retention limit had been set. Another part of the simulator sets one too, so it now follows the limits in the log.
- A simulated control room that reconnected each second starved a gateway for 10 s, before a log of five entries a second. That was first hidden by making the control room back off, which has been undone. There were two causes. The edge logged queued parts of closed connections: 80 for 8, in a test. And it let 8 KiB of one credential's parts pass the grant at once, as it does a window of writes. Mending only the first left the seed failing.

## Figures

`scripts/million-commands` sends a payload of 192 bytes to a million shuffled names, on a local cluster without listeners or other load. It kills one sender part way, repeats that send, and requires exactly one record for each recipient and command.
These runs alternated two commits on a quiet AMD EPYC of 32 cores. The commits do not differ in how they send. Times are in seconds, for the whole command.

| | b4f45d7a | 88d723b9 |
|---|---|---|
| send to new topics | 2.83, 2.28 | 2.52, 2.34 |
| send to the same topics | 2.24, 1.99 | 2.21, 2.26 |
| repeat a send that is complete | 1.65, 1.74 | 1.90, 1.64 |
| `status` | 0.017, 0.018 | 0.020, 0.018 |
| list every name | 1.33, 1.04 | 1.14, 1.47 |
| `cancel`, naming none | 0.029, 0.024 | 0.023, 0.026 |

A third run of each passed the 60 s that I had allowed for the script, and gave no figures. The others took 52 to 56 s, mostly outside the timed steps. With the whole cluster on two cores of a shared machine, sending took 4.7 and 6.8 s.

Those runs raised the limit on topics. With default limits and a million credentials issued with `--follow`, one run on the shared machine sent in 1.7 s, listed in 0.5 s and cancelled in 20 ms, with exactly one record for each. Issuing took 253 s, in two runs.
Everything after the issuing took under a minute, of which the final count took 8 s. The two runs that passed 60 s probably just met that limit, which was only a tenth above the others' time. No later run has hung.

A complete repeat sends one part, so about 1.7 s of each send is reading and checking the list, and 0.6 s is the cluster's. I left the list's reader alone, since the total is a quarter of the target.
On the shared machine, `BenchmarkRecipient` takes 1.1 µs to send, permit and confirm one recipient, which is 15 bytes of a checkpoint. At 100,000 a second that is a ninth of the goroutine that applies the log.

`drill scenarios/orders.toml` has 2,000 gateways with power cuts, through a killed primary, a frozen edge, a partition and a power loss of all replicas. Its first run failed the audit as told above. In that run the primary's memory also peaked at 8 GiB, against 200 MiB for the others, which is the size of a buffer for huge pages that has since been removed.
The second passed, with 33,072 fates and no such peak. Both were on the shared machine, and the drill itself ran seconds late, so their lags say little.

## The apply loop at a million recipients

On thirty machines, a million fleet commands were heard with a p99 of 9.8 s, where the aim is 2. The first group's apply loop was fully busy for 10 s, so the estimate of 1.1 µs above was far too low.
Its profile had confirmations at 40%, the review of missed recipients at 19%, and storing at 17%. A request for the status starts such a review.

`go test ./internal/lab/largefleet -run - -bench FleetCommand -benchtime 1x -gateways 2000000 -commanded 0.5` repeats that work in one process. Each row adds one change, and is a single run on three cores of a shared machine.

| ns for a recipient | store | hand over | confirm |
|---|---|---|---|
| before | 859 | 3,373 | 4,756 |
| a review gives way to deliveries | 549 | 1,291 | 3,175 |
| each step prefetches for 32 recipients, `e5d973df` | 462 | 801 | 1,811 |

The first change does not touch storing, so that column's fall from 859 to 549 shows the noise. A slower review at all times would have been simpler, but a million recipients would then take minutes to show as missed.
