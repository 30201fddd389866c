# A second client, from the specification alone

The Go client and the specification share their assumptions, so neither can show what the other leaves out.
`clients/python` was written from `docs/protocol.md` and its vectors without reading the Go client, the codec
or the edge. `docs/sessions.md` and `--help` were at hand for the tests' setup.

Every byte layout, the checksum, the digest and the receipt rules matched at the first run. What was missing
was behaviour at the corners. None of it was a wrong statement about safety.

## Where the specification fell short

| place | how it showed | mend |
|---|---|---|
| `conflict`: "leaves the session" | Undefined. Raw frames showed that the write after a conflict in the same `Submit` is applied, so treating later writes as not run would duplicate them. | All unanswered writes are unknown; no `Close`. |
| `refused` vectors | A gateway that sends "position without a name" gets error 4, not the vector's 1. A test failed on it. | The role is checked before the body. |
| rejected certificate | Not mentioned. The handshake succeeds, and an alert comes in place of the greeting; a client that redials reports only a timeout. | Described under Connecting. |
| waiting for a slot | A registration got no answer for 400 ms, where the text implied `retry_later`. It did not say that a grant ends the wait, or what becomes of held writes. | All three stated. |
| `closed` | Close forgets the registration, and Match then discards the `closed` that the client is told to wait for. Nothing covered exit after a quiet close. | Matched by session; a quiet close may be repeated as a plain one. |
| closing another credential's session | Answered `closed`, with no effect. | Stated. |
| Close with `session` 0 | Allowed by the text, but there is no number to send. | The session must be known. |
| "final reply" | Used by four rules and never defined. | Listed. |
| `seen` | State counted session numbers; Match took only `commit`. | Both. |
| registering without writes | No meaning for the age of `seen` or for "recent"; no word on when to number, or what Repeat sends. | A minute for both; number at `registered`; repeat the registration. |
| dial | No limit, though a stopped edge still accepts TCP. | Added to Timers. |

## Choices

- **A background thread.** Without one, a caller busy elsewhere would hold its slot under pressure and delay
  repeats. asyncio would force an event loop on plain scripts. Neither alternative was built or timed.
- **A timeout withdraws an unsent write**, so that it can be reported as "did not run".
- **`close` raises for failures that nobody asked about.** The first version raised only at its own timeout, so
  `submit` without `result` lost a refusal silently.

## Do the tests notice?

| planted fault | result |
|---|---|
| send again when there is no receipt | caught |
| send again what the receipt says ran | caught |
| ignore the pressure flag | caught: 12 clients on 2 slots starve |
| at a timeout, send again under a new nonce | **missed** by the SIGKILL test, and by one that paused the primary: that failover took 149 ms, and the first repeat was due at 171. Caught by a test that also holds back the majority for 2 s |

## Speed

`python3 benchmark.py`: one client, five replicas and two edges on one 32-core machine that other work held at a
load average of about 120. Three runs, each including connect and close.

| input | runs |
|---|---|
| 1 write of 100 B | 30, 17, 21 ms |
| 1,000 of 100 B, one at a time | p50 3.4, 3.5, 3.7 ms; p99 15, 16, 19 ms |
| 20,000 of 100 B, pipelined | 3,737, 3,813, 3,122 a second; about 70 µs of CPU each |
| 300 of 256 KiB, pipelined | 152, 131, 211 MiB/s |

Pipelined small writes are bound by the window: 16 per round trip of about 4 ms, with a quarter of a core in use.
