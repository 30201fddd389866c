# One round trip after a pause

## The problem

The fix for [new writes that ended as unknown](bugs/new-writes-dropped-as-unknown.md) made every write after a pause of 4 s ask first. A real meter always pauses, so its wait doubled, and so did the commands in the log.

All programs of a credential shared one horizon. A [voucher](../docs/reference/vouchers.md) gives each its own.

## The result

120,000 meters that write every 15 s, beside 2,000 busy feeders, on links of 40 to 120 ms, with 26,000 slots. That is `harrowgate drill bench/scenarios/rare.toml`, here shortened to 45 s, of which 30 were warm-up.
The two builds alternated on an otherwise idle machine with 32 cores, and every run passed its audit.

| | `c38d5cd4` | `f876057d` | the links alone |
|---|---|---|---|
| meters' p50, ms | 172, 172, 172 | 88, 87, 88 | 80 |
| meters' p99, ms | 225, 223, 223 | 122, 122, 122 | 114 |
| feeders' p99, ms | 122, 121, 121 | 122, 122, 122 | 114 |
| bytes on the links for each write | 659 | 617 | |
| servers' processor time for each write, µs | 460, 448, 449 | 360, 361, 354 | |

The newer build has other changes too, so the last row is not the vouchers' alone. The 8 ms above the links are the commit.

The everyday load, `bench/scenarios/everyday.toml`, has 120,000 gateways at uneven rates, 60,000 writes/s, and a killed primary. It was measured in the same way, on a later build.

| | `c38d5cd4` | `74694f8e` | target |
|---|---|---|---|
| p50, ms | 94, 93, 93 | 97, 97, 97 | |
| p99, ms | 213, 213, 213 | 133, 133, 133 | 130 |
| p99.9, ms | 233, 231, 231 | 186, 186, 186 | |

That misses the target. The median is 9 ms above that of one round trip in the first table, so every write waits longer in the later build. Its pacing of batches is the likely cause, which was not tested.

In the table alone, a visit by one of a million gateways took 587, 593 and 427 ns without a voucher, and 646, 731 and 534 with one (`BenchmarkVoucherVisits`, on a busy shared machine).
A rare write used to need two visits.

The shortened `rare.toml` was alternated again at `ac7aa31f`, which has [the shorter pace](patience.md). Its p50 was 89, 87 and 88 ms against 180, 172 and 174, and its p99 125, 122 and 123 against 238, 225 and 225.

## Where a voucher lies

| option | for ten million gateways | |
|---|---|---|
| A table of its own | About 700 MB, and another search and move for each write | Not built. |
| One record of several for each credential | Over 1.5 GB | Not built. |
| **In the credential's receipt record, and in a side table only when that cannot hold it** | 160 MB, and no further search | Chosen. |

`last` rises when a session ends, and not at its first request. Only ended sessions are asked about, and the record is being written then anyway.

## How a registration asks

| option | |
|---|---|
| A new field | An edge of 0.4.0 hangs up on it. So the client must know the format, also from a saved ticket, and the edge, the packed log and HTTPS all change. |
| **A mark in the nonce** | Chosen. It costs no byte, and any node takes it. The nonce keeps 64 random bits for each writer. One random nonce in 120 million asks by accident, so edges hide the answer's new part from older clients. |

## Terms

Two days were planned for a program without an outbox, with the whole term usable. But a write that leaves in the term's last second and then meets an outage has no protection.
So a client uses only the first half, and the short term is seven days, which leaves over 72 hours. A killed program then blocks a place for longer, so a credential has eight and not four.

After a reboot only the wall clock can count the time, and many devices restart it from their last shutdown. The first version asked `adjtimex` whether it had been set. systemd's usual filter forbids that call, so two files are read.

## After a salvage

One round trip means that a write leaves before the client can learn of a salvage.

| option | |
|---|---|
| Always unknown | Every gateway would lose its first write again, as in the old bug. |
| Send again whatever is newer than the new history | The parent may still run. A write that it took, with the answer lost, would run in both. And a paused machine's clock understates a write's age. |
| Send again whatever an edge turned away | A network can deliver a datagram twice, once on each side of the salvage. |
| **Require both** | Chosen. |
| An operator says when the parent stopped | It would also save the writes of the outage. Not built: the gateway's clock would be the only proof. |

A repeat that is on its way when the greeting comes spoils the second proof. So a hinted registration waits once for the handshake.

### When commit numbers go back

A salvage of one group keeps the cluster's id. If a wrong clock had put the old numbers above the new ones, every gateway's first write was answered `invalid`, and given up.

| option | |
|---|---|
| Add `refused for` to `invalid` | Wrong. That refusal ends when the log passes the `since`. In the test, a late copy then stored the write a second time. |
| Skip the log's numbers past the `since` | One gateway could use up all numbers. |
| Name the history in the nonce | Needs no state, but changes the answer, the saved voucher and both clients, and misses disks that were put back without a salvage. Not built. |
| **Bar the nonce, in a voucher's place** | Chosen. It needs no new table, limit or checkpoint section, and no search until a group has barred something. |

The other unknown outcomes remain, since [no client can tell them](../docs/reference/vouchers.md#after-a-salvage) from writes that ran.

## Writes that are refused

The first version made three outcomes worse. A write after a pause ended as "may have run" on a full disk, with a revoked credential, and with no replica running. A test on real processes showed all three.

| option | |
|---|---|
| Take `retry_later`, `Error` or `CutOff` as proof | Wrong. An edge may have sent the command to an earlier primary, may keep it while it says to wait, and says `CutOff` of a request that it holds too. |
| Get a receipt | A full disk logs no registration, and a revoked credential gets no answer. |
| **The edge says that it has dropped one copy for good, and the client counts** | Chosen. The edge keeps silent if it has sent the command twice, or if the datagram names no edge. |

Counting is proof only where nothing else makes copies, so the Go client does it for datagrams, and over TLS with its own transport. It also counts a datagram that its system refused to send. An outbox needs none of this, since its writes were never withdrawn. A bounce by ICMP is no proof: anybody can forge one, and the write would then run twice. A revoked client used to discard its keys at the first refusal, and so could not read the word for its repeat. The simulator's gateways all have outboxes, so unit and process tests cover it, and the simulator does not.

## Tests

The simulator's oracle requires that a write which is sent without asking first is never given up unless it ran, that no registration passes a newer session, and that no write runs on both sides of a salvage.
Twenty-one bugs are planted: thirteen are caught by the simulator's stories, and eight by tests of the table or the client's core, since no simulated run lasts for a term.
Two were missed at first. No check forbade a late registration to pass a newer session, and in no story did a client believe that its old session was still there.

Three limits are back where they were: a p50 of 1.5 round trips in two tests on bad links, and the speed simulator's 60 ms.
That one first gave 73 ms. Its gateways are meant to have run before, but began without vouchers.

## What remains

- A write with a deadline or an expiry still reads the cluster's clock first. An old reading has stretched deadlines before, so it was left alone.
- A write that is turned back asks first, which makes three round trips, as before. Sending it again at once would make two, but it could not be withdrawn while another program holds the credential.
- A first write that leaves the gateway and meets silence ends as "may have run" where it used to be "did not run". A lost request and a lost answer look alike, so no protocol with one round trip can do better.

## Why both proofs are needed

After a salvage, a client sends a write again only with [two proofs](../docs/reference/vouchers.md#after-a-salvage).

No client can do with less. In each row below it hears the same in both runs, and sending the write again would run it twice in the second.

| the write never ran | it ran |
|---|---|
| It went to an old edge, or was repeated after a silence, and the old cluster had stopped. | The old cluster was only cut off from the operator, and its answer was lost. |
| It was sent just after the new cluster's start, and the answer came slowly. | It was sent just before, and the network delivered it to both clusters. |
| It was sent in the outage, after the moment at which an operator saw the old cluster stop. | It was sent before that moment and its answer was lost. The gateway's machine was then paused, with its clocks. |

## The rules as built

### In the cluster

A voucher records a session number, `last`. No later session of its writer has both ended and run a write. So a stale registration whose `since` is at least `last` never ran. A voucher never admits a registration.

After a salvage, a `since` may be above the whole log, and a late copy of its registration could be admitted once the log has passed it. So the cluster **bars** that nonce for its term, and only then answers with `refused for`. A bar takes one voucher's room. Without room, the writes are unknown.
