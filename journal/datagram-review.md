# A review of sealed datagrams

## The problem

Sealed datagrams are the project's only cryptographic protocol of its own, and their rules had been argued only on paper.
A model that wrote none of the code reviewed them at `19dea36`. No cryptographer has. It read `internal/proto/seal`,
`internal/edge/datagrams`, `internal/edge/datagramdoor`, the replicas' trading of keys and the gateway's side, and tried
what it doubted on a cluster on one machine. It also wrote a second implementation from [the specification](../docs/reference/datagrams.md)
alone, which matches the test vectors and now runs in [the promise check](../docs/internals/promises.md).

## What held

| requirement | what was found | how |
|---|---|---|
| No new cryptography | AES-GCM and the TLS exporter from the standard library, a key for each direction, and nonces from `crypto/rand`. A request's tag covers its ticket, and a ticket's covers the cluster's id. | Read, and the second implementation |
| Ticket keys are random, early, and never stored | Two ticket keys and a gateway's two keys were sought in all 30 files of a stopped cluster, logs included. None was there; a payload was found three times. | Test |
| Revoking an edge replaces them | The epoch is a commit number, and is in the checkpoint. A lagging replica cannot hand new keys to the revoked edge, since it takes no key of another epoch. | Read, and an existing test |
| Revocation and expiry apply to each datagram | No write ran after either, at edges that were cut off or frozen too. | The promise check |
| A ticket is renewed in its second half, and stored like a key | It is renewed in the third quarter. An outbox has mode 0600. A datagram cannot ask for a ticket. | Read |
| A copy is neither logged nor charged | True of good requests, at their edge and at others. | The promise check |
| Replies are believed once, and a cluster only over TLS | A `Greeting` in a datagram is ignored. | Read |
| At most three times the bytes go back | Each request has its own credit, and the hint has 9 bytes. | Read, and the promise check |

## What did not

| fault | measured | after the fix |
|---|---|---|
| A reply with no frame caused a repeat at once, and never counted as silence. | Behind a balancer that picks an edge for each packet, one write took 654 datagrams in 15 s, was never acknowledged, and never went by TLS. | 11 datagrams, then TLS within 1 s |
| Each such reply repeated the whole window. | After an edge's restart, a window of 4 datagrams cost 24. | 14 or 15; the least possible is 8 |
| A request with a bad frame was charged, and its id was not remembered. | 100 replays were charged 100 times, and the gateway's next good write was throttled. | One charge, and the write ran |
| An edge that was cut off remembered ids without charging for them. | One credential left 200,000. | 10,001, and it is throttled |
| An edge that woke from a freeze judged time by a clock from before it. | Requests that had waited 36 s in the socket ran at 3 of 10 edges. | 0 of 20 |
| A gateway's wall clock that jumped ahead postdated its requests, which could be withheld until then. | Read | It counts on a monotonic clock. Read |
| `Held` could use credit that the answer needed. | A keep-alive had 423 bytes, and the two need 437. | `Held` is left out then. Read |
| An edge had two cluster clocks, and one was its own until a primary spoke. | Read | One clock. Read |

The fixes are `9ef4ee9` and `1096d4a`. The freeze was tried only after the first of them, whose single clock was read once a tick,
so it is not known whether `19dea36` had that fault.

## What remains, by design

- A request has no mark until its edge has replied, and again after each reboot or new ticket. Each edge may take such a request
  once within its 30 s. That costs log space and renews a lease, and runs no write twice.
- A mark has 16 bits. Among 24 edges, two share one with a chance of 0.4%, and then take each other's copies once.
- The first request after a reboot is dated by the wall clock and the saved difference. If that clock is now ahead, the request can be withheld for as long.
- Replacing a replica does not replace the ticket keys that it had. [Security](../docs/reference/security.md#if-a-secret-is-stolen) gives the step.
- Dropped keys are left to the garbage collector, and are not overwritten.

## Not tried

A day's rotation of keys on real time, a flood from strangers, forged source addresses, and timing side channels.

## Wrong guesses

- The faults were expected in the cryptography, and none was there. The worst was in the client's timers, where a correction reset the timeout.
- By reading, the frozen edge seemed safe: it has heard no primary, so it should say `CutOff`. But the replicas' messages wait in its
  sockets too, and made it think that it was in touch.

## Running the tests

    go test ./internal/proto/seal ./internal/edge/datagrams ./internal/edge/datagramdoor
    go test ./test -run 'Ticket|Datagram'
    go test ./internal/proto/seal -run '^$' -fuzz FuzzOpen

In half of the [simulator](../docs/internals/simulator.md)'s seeds, gateways use datagrams, while an eavesdropper replays requests to any edge and replies to
their gateway, keys are replaced, clocks are wrong and UDP is blocked.
