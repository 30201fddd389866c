# Evict, refuse, or take turns

## The problem

300,000 gateways that each write every 2 s are all active, and there are 65,536 slots. Other systems answer a full table
in one of two ways. Both were built here and run against the third, on real processes:

- **evict**: the least recently used session always makes room.
- **refuse**: a session is safe for its 30 s lease, and newcomers are told to retry later.
- **turns**: as refuse, but from half full holders are asked to finish and close. First writes ride on the registration.
- **bare**: turns, with a registration that carries no writes.

Commit `1719f4a` has all four, chosen at link time; the next commit keeps only turns.

    go build -ldflags "-X corvale.example/harrowgate/session.policy=evict" ./cmd/harrowgate     # or refuse
    go build -ldflags "-X corvale.example/harrowgate/internal/gateway.firstWrites=no" ./cmd/harrowgate
    harrowgate drill FILE --scale 0.05 --shards 2 --edges 2 --seed N

That is 15,000 gateways on 3,277 slots, with seeds 1 to 3. The four ran side by side on one shared 32-core machine, so each
seed's noise is common to all. The files were cut to 70 s with a 15 s drain, and `storm` to 90 s with outages of 20-40 s.
No run had a violation. Times are ready latency in ms, for each seed.

## Results

| `steady`, meters | p50 | p99 | messages a write | slots, median | active sessions evicted | writes never acknowledged |
|---|---|---|---|---|---|---|
| **turns** | 88, 91, 94 | 133, 147, 168 | 2.9 | 2,100 | 0 | 0 |
| bare | 172, 178, 188 | 246, 299, 406 | 4.4-4.6 | 2,100 | 0 | 0 |
| evict | 166, 170, 176 | 248, 287, 324 | 3.4 | full | 320,000 | 0 |
| refuse | never | never | 3.4-3.6 | full | 0 | 50% |

| `slow-links`, meters | p50 | p99 | longest wait | slots, median | writes that needed a receipt |
|---|---|---|---|---|---|
| **turns** | 422, 422, 422 | 1,147, 1,180, 1,147 | 6.7 s | 3,050 | 0 |
| bare | 2,228, 2,261, 2,228 | 3,506, 3,670, 3,572 | 11.1 s | full | 0 |
| evict | 770, 762, 770 | 1,606, 1,606, 1,606 | 5.3 s | full | 3,200 |
| refuse | never | never | never | full | 0 |

| `storm` | live p99 | a returning gateway's first acknowledgement, p99 | its backlog, p99 |
|---|---|---|---|
| **turns** | 532, 154, 156 | 1,769, 1,475, 1,360 | 2,228, 1,655, 1,491 |
| bare | 2,327, 340, 397 | 4,719, 1,458, 1,311 | 5,702, 1,737, 1,769 |
| evict | 2,425, 303, 287 | 4,850, 1,458, 1,278 | 5,767, 1,671, 1,556 |
| refuse | never | never | never |

The machine was overloaded during `storm`'s first seed and `steady`'s third.

| `skewed`, meters | p50 | p99 | messages a write | writes never acknowledged | unknown |
|---|---|---|---|---|---|
| **turns** | 88, 87, 87 | 123, 124, 123 | 1.2 | 0 | 59, 47, 42 |
| bare | 168, 166, 166 | 231, 238, 240 | 1.9 | 0 | 0 |
| evict | 123, 121, 121 | 223, 223, 225 | 1.3 | 0 | 1, 0, 1 |
| refuse | 118, 114, 115 | never | 1.6 | 11-12% | 0 |

## Why turns

- **Refusing starves for good.** Whoever gets a slot first keeps it.
- **Evicting is slow as well as wrong.** A gateway learns that its session has gone by spending a round trip on it, so nearly
  every write takes two. That was not the expected objection: eviction was supposed to be the fast, unsafe option. It stays
  exactly-once here only through receipts. Without them, 3,200 writes of each `slow-links` run would have ended unknown or run twice.
- **First writes halve the wait,** and halve the time that a slot is held. On slow links that decides whether the fleet fits:
  without them the table is full, and p99 misses its 2 s target.

## What turns costs

- **Cloned credentials lose more.** `skewed` clones 0.3% of its gateways, and only turns left a number of writes unknown. With the clone
  event taken out of `every-fault`, its unknown writes go too. In one run's records all 77 belonged to the 44 cloned credentials,
  40 to originals and 37 to copies, and none to the other 14,956: the case that P7 leaves out.
  The likely cause, not traced: a clone's short sessions push
  out the two receipts that a credential has, while the other copy has a write riding on a registration.
- **It is no better for the returning gateway,** whose wait is mostly its handshake.
- **The table settles near half full** even if the load needs a fifth, since nobody is asked to leave before that. It did no harm here.
