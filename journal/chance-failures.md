# Tests that fail by chance

One test failed once in CI after passing many times. The suite starts several hundred processes, and a replica suspects its primary
after 150 ms, so any test may meet an election or a slow commit that it did not plan. Repeating the suite finds such tests slowly:
in runs as loaded as CI's, none failed.

## Finding them

| pressure | what it showed |
|---|---|
| 32 tests at once on a share of ten cores, every node with 32 threads | 12 failures in one run. Four were one fault of the rig, two another, and one a wrong test. The rest took stalls of over 2 s. |
| The same with 12 at once | The wrong test again. |
| Stalls on purpose: about every 3 s, the primary, an edge or every node was stopped for 200-400 ms | Most of the findings below, in runs of ordinary length. |
| Two cores | Nothing. |

The stalls were a goroutine that `local.Launch` started, added with `go test -overlay`, and calling `Node.stall`.

## Causes

| what failed | cause | change |
|---|---|---|
| A replica found its port taken | The harness probes a port by listening on it. A child forked meanwhile, for another test, held that socket until its exec. A test of this failed 20 times in 20. | The probe holds `syscall.ForkLock`. |
| `handover --to N` | An election at the same moment chose a third replica, and the command gave up. | **Product:** it asks the new primary. |
| 75 of 300 gateways dialled in an outage, while no edge stalled | After a late tick, backups wait up to 2 s before they complain, and told edges all that time that they had a primary. An edge blames itself after 1 s. | **Product:** a backup vouches for its primary only for 0.5 s after a beat. |
| 40 to 339 dialled, while edges stalled | A gateway dials when its edge is silent for 150 ms, by design. | The test tries another cluster only if its own process was stalled as long. A first version watched the edges, which would have excused an edge that stalls itself. |
| The babbler was never throttled | It waited for each answer. A request costs 20 ms of allowance, so where a commit takes that long it was not babbling. | It repeats 16 at a time. |
| `status` did not name the expected cause | It was reporting an election. | The tests ask again only if the view has really changed. `status --wait` must fail every time. |
| The tests' own gateway got `busy`, an unasked pong, or `replayed` for a first write | All three are in the protocol. | It redials, skips the pong, and takes `replayed` only if an edge has resubmitted. |

## Wrong guesses

- **That a flood of one request is the surest babbling.** The edge drops copies of a request in flight and reads the connection slowly, so the
  sender is hardly ever told to retry later. That test failed 9 times in 10.
- **That an election nearly always turns `applied` into `replayed`.** One of 18 runs met it, each with eight stops of the primary under
  continuous writes.
- **That `GOMAXPROCS=32` imitates a 32-core machine.** The nodes inherit it in place of their share, which is 6 there.

## What remains

A stall of 2 s or more still fails some tests: an operator's question to a node times out, and leases of 3 s run out.
