# Broadcasts starved other senders, urgent commands and handshakes

**Found by** an independent test, by a model, in three ways.

## Shorter lists starved a longer one

**How it showed.** One sender broadcast in lists of 1,000. Another's `command send` for 2,000 failed after 10 s, with nothing stored.

**Cause.** The edge held parts in strict order of their lists' lengths.

**Fix.** `internal/edge/partturns.go`. Credentials take turns by recipients, and one credential's commands by parts. A command that is put off keeps its place for 10 s, or its repeat would join the back for ever.
Commands for up to 64 recipients still overtake, but are charged to their sender, who may run two parts ahead. When the gate is full, the sender that holds the most gives way.

**Tests.** Those in `internal/edge/partturns_test.go`. In the tester's case the command is now stored in 0.2 s.

**Cost.** A list of 65 to 1,000 no longer overtakes another credential's longer one. It waits for one part of each sender.

## An urgent command waited behind the broadcast

**How it showed.** Of 40 recipients that a broadcast had yet to wake, only the first at each edge overtook it.

**Cause.** A queued wake-up joined a second flow only if that was empty, and a standby's never.

**Fix.** Each knows the round in which it will leave, and joins any flow in which it leaves twice as soon. Always joining was not built: two broadcasts to one fleet would double the queue, and slow their senders for nothing.

**Test.** `TestAnUrgentCommandForSeveralRecipientsOfABroadcastOvertakesIt`.

**Cost.** None in a listener's size. A standby's wake-up is held once for each record, and not once in all.

## A large broadcast set off a storm of handshakes

**How it showed.** 16,000 listeners each had to connect for 1,500 bytes, at edges that shared one core. Another gateway's writes took 1 to 2 s at the median, and 12 to 17% failed.

**Cause.** The rate of wake-ups went only by trips to the primary, to which handshakes yield.

**Fix.** `internal/edge/reads/dialrate.go`. Such wake-ups have their own queue and rate, which goes by the time from a connection's accept to the answer to its hello.

| option | outcome |
|---|---|
| Count waiting handshakes as lateness | That rate never falls below 2,000 a second, which is three times what the core could answer. It would slow small commands too. Not built. |
| Time the wait at the handshakes' gate | It misses the wait for a processor that other processes share. Not built. |
| Cut by a tenth at each slow review | A dial follows its wake-up by some round trips, so it cut too often: 62% of the capacity in the test's model. |
| **Cut by a quarter, at most every 200 ms** | Chosen. |

In the tester's case the last listener now has the command after 15 s, where it took 22 to 36. None of 72 other writes failed, and the slowest took 1 s. That is one run, on a busy machine.

**Test.** `TestListenersThatMustConnectAreWokenOnlyAsFastAsHandshakesAreAnswered`.

**Cost.** The rate begins at 200 a second, and doubles every 0.7 s. So a large edge takes about 4 s to reach 10,000. The sender is not slowed for this queue. Clients that delay their hellos can hold the rate at 25 a second, if they are most of the dials.
