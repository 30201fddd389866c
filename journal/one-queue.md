# One queue at the edge

## The problem

Steady telemetry, whose own rate never changed, waited 3-44 s while meters reported together. An edge called anything above 2 KiB/s "bulk", and shared what was left equally among credentials.
With 240,000 meters in a burst that is about one write a second each. Two more rules, for [crowds](edge-overload.md) and for [outsized requests](herds.md), each mended one scenario.

## Options

All three were built on one two-level queue, and `d82b6ed` has them side by side as `edge.Sharing`. `f7b0095` removed the first two.

1. **Fleets.** Equal shares among fleets, and then among a fleet's credentials. A fleet comes from the certificate's rights or name.
2. **Own rate.** What is within one and a half times a credential's usual rate goes first, and only the excess is shared.
3. **Cohorts.** As fleets, but a fleet is split by how much its credentials usually send, and shares follow what each part usually sends.

The bystanders' p99 in ms, in a surge of 8 s at one edge whose primary applies 4,000 writes/s (`go test ./internal/edge -v -run ThoseWhoseRate` at `d82b6ed`). It is deterministic, and 6,000 means that they waited throughout.

| bystander | fleets | own rate | **cohorts** |
|---|---|---|---|
| telemetry, beside meters | 21 | 3,944 | 21 |
| telemetry in the meters' own fleet | 5,959 | 5,144 | 21 |
| telemetry that comes from an edge that has died | 21 | 5,948 | 22 |
| meters, beside a tenth of their fleet that uploads | 24 | 1,062 | 24 |
| meters that use half of the capacity, beside three new fleets | 5,222 | 1,253 | 21 |
| meters, beside a publisher that doubles its usual rate | 22 | 23 | 21 |
| priority commands at a quarter of the capacity | 19 | 18 | 19 |
| meters, beside priority credentials that flood | 66 | 21 | 21 |

The same in the simulator of speed, with real clients: the p99 in ms of the worst 10 s, one seed each. Telemetry usually has 35-41 ms there, and meters 121-125.

| case | the classes (`74ec6e3`) | fleets | own rate | **cohorts** |
|---|---|---|---|---|
| `bystanders`: telemetry | 23,231 | 88 | 18,998 | 92 |
| `herd`: telemetry | 9,653 | 117 | 13,489 | 99 |
| `herd`: steady meters | 269 | 5,102 | 8,907 | 190 |

**Own rate** fails because a meter's history is a handful of writes. An allowance that lets one through its ordinary bursts lets 300,000 through the start of a surge, and one that does not makes steady meters wait.
We tried two allowances, and each failed one way. **Fleets** know nothing of history, so they fail where a fleet is mixed, or is larger than its equal share.
Cohorts use history only where it is sound: coarsely for one credential, and as a sum for many.

## Fleets without a naming rule

A fleet was first the first segment of a credential's rights. When the drill's topics all gained the prefix `$drill/`, steady telemetry waited 7.4 s beside meters' bursts, as it would at any utility whose topics begin with its own name.
The usual rate did not save it: the quieter telemetry sends under 8 KiB in 16 s, like a meter.

| option | why not |
|---|---|
| Look at more segments | Any fixed rule has a naming that defeats it, and one that makes a fleet of each gateway. |
| Each gateway's own history | It failed above, and an edge cannot keep one for ten million. An alarm has none. |
| A tree of busy topic prefixes | It cannot tell `acme/ID/alarm` from `acme/ID/energy`. |
| **The words that many requests share, with the payload's size and the burst** | Chosen. It is the surge that gets a name, so the bystander needs neither a history nor a name. |

Rare writers' p99 in the same test was 2.8 to 3.8 s in five new cases, and is now within the test's limit of 50 ms. They are: one first segment, numbered fleets, a street in each topic, equal names with smaller payloads, and equal names and sizes beside bursts of three.

With real processes, 25,000 meters reported together on slow disks beside 300 steady gateways (`harrowgate drill bench/scenarios/bystanders.toml`). On a quiet machine the latter's worst p99 in 10 s was 78 ms, against 50 usually (one run, `fed1af0f`).
On six busy cores, `bench/bystanders/alarms.toml` gave telemetry 114 ms against 63, and alarms that write every 200 s 231 ms against 141. In the speed simulator's `herd`, steady meters' worst p99 fell from 5,321 to 247 ms, and the herd's rose from 5.3 to 7.4 s.

Finer cohorts broke three older tests, and each showed a real flaw:

- A credential that always had a backlog kept the fleet that it had before its words were common, and had that cohort to itself: 12 times the least share. It now moves after each turn.
- Every small cohort could use the reserve of memory, so several together filled it. The more a cohort has waiting, the less of the reserve it now gets.
- The rest of a registration's window went first only within its cohort. It now goes before all.

## What remains

A gateway that is like a surge in words, rate, size and burst waits with it. So does a busy one that is new to an edge and differs only in rate. Its history would have to travel in its ticket. That was not built.

## Wrong guesses

- **That the first to arrive does not matter.** Of 24 equal uploaders the first reached a busier cohort before any queue had formed, and had a share to itself: seven times the others'. A credential now moves up by one cohort a second at most.
- **That the queue was to blame for what was left.** On separate virtual machines telemetry still had a p99 of 2.5 s in a surge, though no edge held any of it for over 240 ms. The machines that ran the gateways were up to 94% busy, and their network had dropped packets.
  Three in five of an edge's requests were repeats of held ones, and nearly every datagram drew a `Held` of its own. Now one `Held` serves a window, and a client expects to be held as long as it last was.
  A write then took 1.65 messages instead of 2.40, and telemetry's p99 was 299 ms. Edges had begun to send copies to the backups in between, which shortened the overload, so the gain is not this change's alone.
