# Overload: shedding work before paying for it

A million gateways on separate machines collapsed twice, and stayed down: once past the edges' capacity, and once past the primary's.
The client's half of the cure is in [datagram-overload.md](datagram-overload.md).

## Handshakes

The overloaded edge spent 34% of its time on handshakes and 41% in the collector.

- **Half the processors was not a limit.** The machine's network took most of its cores, so the edge had 1.45 of 4, and handshakes could have 2.
  Now a door says when input has waited for 4 ms without a break, and then only 50 handshakes a second begin for each processor.
- **A long queue served in order finishes nothing,** since each client is about to try elsewhere when its turn comes. After 1 s the newest go first.
- **The collector ran for every 128 MiB,** whatever it had to scan. That suits a replica, whose tables hold no pointers. It now waits for as much garbage as it scans.

Two edges, each pinned to one core, carry 16,000 gateways at 40,000 writes/s. Then 60,000 more dial within 8 s. An otherwise idle machine, in turn:

| | p99 of those already in, ms | their median, ms |
|---|---|---|
| before (`f752ee1`) | 8,520, 3,572, 4,030 | 1,655, 647, 713 |
| **after** (`469fd53`) | 231, 373, 1,901 | 106, 113, 184 |

Loopback did not reproduce the lasting collapse: at twice these edges' capacity, goodput held at 55,000-70,000 a second with either commit.
There a dropped datagram costs the edge nothing, and on the real machines every arriving packet took its processors.

A datagram whose ticket is not in the cipher cache allocates two AES-GCM states. ChaCha20-Poly1305 needs none, but its keys would add
32 bytes to every request. It was not built.

## The primary

That run logged 44.9 million commit numbers for 10.9 million writes. To reproduce it, with `--edges 1 --shards 4`:

```toml
duration = 42
drain = 1
table_cap = 2000
[[group]]
name = "meters"
count = 16000
start = [0, 12]
interval = 4
topics = 1024
loss = [0.001, 0.001]
payload = [[1, 192, 320]]
depth = 8
rtt = [0.04, 0.12]
[[event]]
at = 0
action = "slow_disk"
target = "all"
length = inf
rate = 5000000
[[event]]
at = 15
action = "surge"
target = "meters"
length = 25
factor = 7
```

The disks take 15,000 writes/s, and 28,000 are offered. Counting answers by their kind showed that nearly all the waste was `stale` and
`session_ended`: a session that yields lasts a quarter of a second here, and the queue was five seconds long. One run each, on a shared
machine, each row with those above it:

| change | thousand writes/s at 30-40 s | logged in vain then |
|---|---|---|
| none | 6 | |
| A crowd of light gateways joins the fair queue; writes behind a refused one, or of a session known to be over, are dropped | 6 | 59% |
| The client does not take a repeat for a use of its session | 6-8 | 53% |
| The rest of a window follows its registration at once, and waiting earns no allowance | 10-12 | 25% |
| Late repeats of the session before are dropped; the client waits a trip for the rest of a window's answers | **15** | under 2% |

All of it is `e812699`. With 36,000 gateways, which overfill the edge's queue, it carried 12,000-15,000 a second during the surge and
8,000-15,000 while draining. The edge held 310 MiB, and p99 was normal in the first second after the backlog.

### Wrong guesses

- **Gaps after shedding in mid-window.** That was the first row's reason, and it changed nothing here: this queue never filled.
- **Light and bulk are kinds of gateway.** They are kinds of request. A window of three datagrams had two within its allowance and one beyond,
  so the first two ran at once and the third waited five seconds for a session that was gone. That was the largest cause.
- **An answer ends a wait.** The first of a window's answers ended the client's patience, so it repeated the others while they were on their way.
- **A queue keeps the spacing of writes,** so one may ride within 90% of the session's stay. When the wait is near the stay, that is a coin toss:
  `backlog` logged 17% in vain. Behind a queue the client now allows 50%, which left 5-9%.

`harrowgate_edge_writes_logged_total`, against `harrowgate_edge_writes_applied_total`, now shows such waste.

## A backlog that ends in silence

Edges tell the primary how long their writes waited, and it believed that for a second. When a backlog's last batch was the last traffic,
it saw a long wait and a falling rate, took itself for slow, and gave way. It now believes a silent edge for 300 ms.

## An overloaded `steady` on one machine

The first release seemed to store less than the older `3dac03f` in this overload, and [we had not found why](repeats-in-overload.md#the-second-was-only-partly-explained).
Those runs were taken in turn, on machines whose speed varies by a third. Here four ran at once, each `steady --scale 0.3` on 8 cores of its own, with the cores
rotated. Thousands of records after 63 s:

| | first round | second |
|---|---|---|
| `3dac03f` | 1,100 | 1,296 |
| the first release | 1,055 | 1,302 |
| the same, with twice the garbage allowed (our suspect) | 1,082 | 1,293 |
| with datagrams, before the change below | 374 | 890 |

So at this size the old gap is not there, and the collector is not its cause. It was not run again at scale 1.

The last row is a new gap, and lies in the ramp: the machine has no time for the handshakes, and gateways that are not in store nothing. Turning off the
edge's pacing of handshakes changed nothing (359 and 346 thousand, in a smaller run). The drill began 64 handshakes at once in each shard, which made them so
slow that clients gave them up when they were nearly done: 75,000 connections for 58,000 registrations. It now begins about 12 when the edges are on its own machine.
In three side-by-side runs of 45 s on a busy machine, that took the records from 401, 458 and 891 thousand to 666, 458 and 1,037, against the first release's 795, 629
and 1,099. **The rest of the gap is open.** Today's client dials up to three edges when one is slow, and abandons about three times as many dials.
