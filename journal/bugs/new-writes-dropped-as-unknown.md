# New writes were dropped as "may have run"

**Found by** two independent testers (models).

**How it showed.** A gateway published four files in turn, each with its own outbox, and lost a line in every round. A running client lost its next write
after three one-off `publish` of its credential. After a restore or a salvage, every gateway lost the first writes that it made afterwards. None of these had run.

**Cause.** Writes went out under an old `since` or session number, trusted for a minute or six hours, and always after a restart. If the credential's two receipts
no longer reached back that far, or the number was of a lost history, the cluster could not say that they had not run, and the client had to give them up.

**Fix.** One rule, in `gateway/standing.go`, the Python client and the firmware page. With nothing in flight, a write is numbered only within 4 s of an answer from the
client's own session, since for 5 s nobody can take that over. Otherwise a request without writes goes first. A registration with writes takes its `since` from that answer,
so it is turned back at once if another program came in between, and does not wait while that uses up the receipts. The rule replaces the ages of a commit number and a new client's ping.

A late answer to a repeat of the first request spoiled the router's estimate of how long an edge holds the second, and so caused more repeats. It is now ignored.

**Rejected.**
- Sending the write again if it was sent only once, or was answered quickly. Edges and networks repeat frames, and clocks stop, so a write could run twice.
- Asking only at a start and on a new connection. A client with a ticket never reconnects, and loses its write all the same.
- Keeping more receipts. Any number runs out, and none helps after a restore.
- Numbering nothing more while writes in flight go unanswered. In the test of overloaded edges it carried 23% of the load in place of 32%.

**What remains.** Writes that are sent during a fault, or just before one, can still end as unknown. So can those of a client that has closed a leased session under pressure,
if three other sessions of its credential fit into the next 4 s.

**Tests.** `gateway/standing_test.go`, `TestWritesAreSentWhileASlowOutboxIsKeptBusy`, and `test_after_a_pause_a_write_waits_for_word_of_its_session` in Python.

**Cost.** A write after a start, a new connection or a pause of 4 s takes two round trips, two log commands and one more commit of the outbox. With random writes at a mean of 2 s, that is 13% of them. The everyday load's p99 [rose from 122 to 209 ms](../cost-of-the-fixes.md).

| test | before | now |
|---|---|---|
| A write every 5 minutes on awful links, p50 in round trips | 1.1 | 2.2 |
| New gateways on awful links, p50 and p99 | 1.3 and 9.4 | 2.6 and 10.1 |
| The speed simulator, random writes at a mean of 1 s on links of 20 to 40 ms, p99 | under 60 ms | 75 ms |

The first two tests' targets rose by that round trip, and `TestAWindowIsNotRepeatedWhileItIsHeldAsLongAsTheLast` counts two requests for a write. The speed simulator's test
keeps its limit, with writes at even intervals. Tests that need a first write in flight now set that up themselves.

**Since then.** [Vouchers](../vouchers.md) have removed the second round trip, and the three limits are back where they were. Asking first remains for a client without a voucher.
