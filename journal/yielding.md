# Sessions that yield, beside turns

## The problem

With [turns](turns.md) a visit keeps its slot until its close comes back over the gateway's link. So a gateway's wait depends on
everyone else. Three drills show it: clients that keep every slot alive, clients that register and vanish, and a fleet whose
round trips need more slots than there are. P5 forbids evicting any of them.

## The way out

A registration may give its own consent: "end this session whenever its slot is wanted". Such a session is never active, so P5
does not protect it, and it needs no close. When every slot is leased it still runs, opening and ending within one command.
[The rules](../docs/internals/sessions.md#yielding) follow from one danger: a session can now end before its client has the reply.
So the receipt keeps the replies, and the table honours yield only while it has room to promise that.

## Beside turns

`harrowgate drill NAME --scale S --seed N`, for seeds 1 to 3. Turns is `0f406fd`. Each pair ran side by side on one shared
32-core machine, whose load average was 80 to 240. It was worst during seed 2, when the drill itself ran up to 260 ms late. Times are the p99
wait of `meters` in ms, with that of the priority `controls` in brackets.

| scenario, scale | turns | yield | messages a write: turns | yield |
|---|---|---|---|---|
| `steady`, 0.02 | 135, 250, 152 (182, 266, 201) | 133, 217, 141 (176, 236, 190) | 2.90-2.91 | 2.09, 2.17, 2.09 |
| `holders`, 0.02 | no write acknowledged | 158, 178, 213 (162, 197, 223) | | 2.46-2.47 |
| `vanishing`, 0.02 | 25,952, 26,739, 25,952 (188, 410, 190) | 186, 244, 168 (199, 287, 170) | 3.6-3.8 | 2.25-2.29 |
| `crowded`, 0.01 | 8,389, 11,403, 9,306 (1,294, 1,737, 1,409) | 1,245, 1,393, 1,278 (1,278, 1,589, 1,360) | 3.2-3.5 | 2.25-2.30 |

With yield no write was lost, doubled or unknown, none was known only by its receipt, and `holders` had no eviction. `0f406fd` has no holders
in its drill, so the new drill ran against its cluster. That cannot audit it, and gives only the waits.

Three larger drills then ran together at `716d9e2`, with a load average of 100 to 130:

| scenario, scale | p99 of `meters` | of `controls` |
|---|---|---|
| `holders`, 0.1 | 197, 233, 201 | 197, 223, 197 |
| `vanishing`, 0.1 | 291, 373, 487 | 274, 385, 430 |
| `crowded`, 0.03 | 1,311, 1,343, 1,343 | 1,376, 1,376, 1,442 |

`vanishing` missed its 250 ms there. The slow seconds are those in which a wave of 7,000 clients shakes hands with two edges on the saturated machine. Between the waves,
while the vanished clients hold every slot that can be leased, most seconds' p99 is 165 to 215 ms.

- **Yield shortens the tail only when slots run out.** In `steady` both wait for the link.
- **`crowded` is down to its links.** They lose 2% of exchanges, so the p99 is a repeat. The priority group, which never waited for a slot, has the same.
- **A visit is two messages, and a run shows more.** Each gateway also has a greeting, a ticket, a first registration without writes and a few pings,
  against 85 writes in `steady`. At scale 0.1, runs of 180 s had 2.23, 2.10 and 2.10 messages a write. Less runs of 60 s made beside them,
  the last two leave 2.00 and 2.02. In the first the machine stalled during the start.
- **Commit numbers** were 2.87 to 2.98 a write with turns. With yield they were 2.04 to 2.13 at scale 0.02, and 1.99 to 2.04 at 0.1. An eighth of the
  writes ride on a session that is still there, and each entry's verdicts take a number, which matters less as entries fill.

`evicted` at 0.01 cuts gateways off with answers outstanding, for longer than a lease. With turns, 256, 256 and 260 writes were known only by
their receipts. With yield none was: all had their commit numbers and offsets.

The price is that every visit ends another's session, and touches its own receipt twice. That made [apply](apply-loop.md) the replica's limit.

## A limit that was a cliff

A receipt's earlier replies first took 264 bytes, however few they were. To bound that, only a quarter of the receipts could keep any. Beyond that
a visit got no slot and ran just its first write. It looked like a gentle fallback, and no drill on one machine reaches it: it takes 262,144 gateways
whose last visits had several writes.

A million gateways that fall behind are just that. On real machines such a fleet collapsed, with 44.9 million commit numbers for 10.9 million writes.
`BenchmarkMillion` with four writes a visit showed what this rule adds to that: of 9,799,800 logged writes, 5,231,946 ran. So the further behind a fleet was, the less a visit did.

| option | memory for 1,000,000 receipts with several replies |
|---|---|
| keep the limit | 76 MiB, and the cliff |
| lift it | 290 MiB |
| **pack the replies as differences, in pieces of 47 bytes** (`5a58241`) | 99 MiB with one piece each, which holds a whole window for one topic |

Those are arithmetic. With the pieces every write of that benchmark runs, and the rule, its eviction order and its case in the model are gone.

## The queue for leases stays

The guess was that yielding would make the edge's admission queue, its credits and its probes needless. They serve only leases, but leases remain: for a backlog, for
`POST /v1/sessions`, in format 1, and when the receipt limit is too low to promise anything. So `f83fde6` tried without: a registration goes straight to the log, and
a refused one asks again. This is `crowded` at 0.01 with `sessions = "lease"`, side by side:

| | p50, s | p99, s | commit numbers a write |
|---|---|---|---|
| queue | 7.7, 6.4, 5.5 | 18.1, 14.3, 10.7 | 2.4-2.7 |
| no queue | 12.1, 10.6, 9.7 | 65.0, 58.7, 52.4 | 8.0-9.3 |

Without it the slots are a lottery, and each losing ticket carries its writes into the log. The next commit brought the queue back.

## What went wrong

- **Old clients were sent a new flag.** *Roomy* was in every answer. The first release tells clients to ignore unknown flags, but *yielded* brings four more bytes, which
  they could not have skipped. The edge now clears both. One script of 90,000 random steps, run through the edge and broker of `0f406fd` and of `5bcc3d1`, then gave the same
  71,278 answers, byte for byte. Its tables had under 64 slots, so no reserve, and it named no session that its credential never had. Those two differ on purpose.
- **A refused write was reported as run.** Repeated over HTTPS after its reply had gone, it got `stale` with `applied_through` 1. The receipt knew better, and now that is used.
  The promise check found it.
- **The simulator's oracle asked too much.** It demanded the reply to a write that had been reported once already, before damage undid the client's save.
- **The model test had never seen the reserve.** Its tables had at most four slots, and a reserve needs 64. With a larger case it caught all eleven bugs then planted for it, though one
  only after leases and yields were made to alternate at the table's edge.
- **A receipt held off its gateway for ever.** One of a million seeds (76850) left a protected receipt and no session in an idle cluster. The hold-off runs on log time, which the primary
  moved only while there were sessions or recent commands, and the gateway's registrations were refused by probes, outside the log. The primary now also moves it while any receipt is protected.
