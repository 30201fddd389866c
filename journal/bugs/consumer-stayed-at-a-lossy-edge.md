# A consumer stayed at an edge whose link to its clients lost packets

- **Found by:** an independent test, by a model.
- **How it showed:** One edge of three lost 25% of what it sent to clients. Its consumers fell behind for as long as that lasted, where a clean cut cost them a second.
- **Cause:** Only silence moved a reader, and every byte that arrived put off its timeouts. Also, one late answer ended a busy consumer's short patience, just when it was needed.
- **Fix:** The Go consumer adds up the time from each answer's first byte to its last, and leaves at 0.75 s (`internal/gateway/consumer/trickle.go`). Catching up clears the sum, and bytes earn time back. A busy consumer stays impatient until an answer is empty.
- **Tests:** `trickle_test.go`, in which a record waited 34 s before the fix. The simulator delivers frames whole, so it does not reach the new sum, and has no planted bug for it.

## What to measure

| option | |
|---|---|
| How far the reader is behind, or how long an answer takes from its request | A backlog, a slow disk or an election looks the same, at every edge. Not built. |
| A race with a second connection | It loses no time if the other edge is no better. But it doubles the data on a link that may be full, and two tracks would hold one place. Not built. |
| **The time that an answer spends arriving** | Chosen. The edge has the whole answer before it sends any, so this times the link alone. |

A consumer cannot tell its own slow link from the edge's without trying another. So it makes a round of up to three moves, which with two or three edges ends where it began, and then stays for longer each time.
In the test's hour at 20 kB/s that is at most 21 moves, and under 3% of the data. A link of 2 MiB/s that a backlog fills causes none.

## Measured

Five replicas and three edges in network namespaces, 1,000 writes/s, nine consumers, and 30 s of loss from one edge to the clients. The machine was shared and busy. Each figure is one run.

| loss | 5% | 15% | 20% | 25% | 30% | 40% | 60% | all |
|---|---|---|---|---|---|---|---|---|
| a record's longest wait before, in seconds | | | | 24.6 | | | | 1.1 |
| after | 0.5 | 1.5 | 1.5 | 1.1 | 1.5 | 1.0 | 1.4 | 1.1 |

A Python consumer, with three replicas and three edges on a loopback of 1,500-byte packets, up to 500 writes/s of 400 bytes, and 24 s of loss from its edge. Each figure is one run, on a busy machine.

| a record's longest wait, in seconds | 25% | 40% |
|---|---|---|
| before | 17.9, 19.2 | 23.4, 24.6 |
| after | 1.9, 1.8 | 1.8, 1.8 |

## Still open

- The Python consumer has the same rule (`trickle.py`, tested by `test_moving.py`), but applies it only when bytes come. A pause within an answer is a silence, and may last 5 s.
- A gateway pays for each byte, so in Go it is moved only after eight quick answers in a row, and in Python never.
- A consumer does not leave an edge that turns lossy during a stay.
- A link that carries over 1 MB/s counts as sound. If the writes exceed it, the consumer reads from other edges only once it is 16 MiB behind.
