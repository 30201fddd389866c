# One fast clock could end deadlines early, if the log was dated ahead

**Found by** the simulator: seed 270305550 at `6dfb4f0`, and 7740001 with `-moves` at `881e14dd`.

**How it showed.** The cluster's clock was 10 hours ahead, though only one wall clock was wrong, by 5 hours. That ends every pending deadline early. No write ran late, and records' dates stayed within 0.7 s.

**Cause.** A monotonic clock jumped by 0.6 s, so entries were dated that much ahead. The cluster then started without two replicas, within less than that time.
A cold start raises the clock to the median of the wall clocks that are not behind the log. Both right ones were behind it, so the fast one decided.
The date did not follow, and the 5 hours were logged as the clock's lead. A second such start added that lead to the fast clock again.

**What failed.** We tried counting the clocks that are behind the log. That mends this case, and loses time in its twin: two clocks have fallen behind the log, the third is right, and the only count of the clock has waited out the outage.
The replicas see the same in both, and in the twin overdue writes could run. So the later time holds.
Only the second raise could be avoided. Letting the date follow the raise would do that, but one wrong clock would then date records and end certificates. Logging each replica's offset from the date has not been tried.

**Fix.** No single wall clock raises a count any more. The twin's count, which had waited, is [not believed at all](../lost-count.md), and a count is doubted only if a majority of all the wall clocks is ahead of it.

**Tests.** `TestOneFastClockDoesNotDecideThoughTheLogIsDatedAhead` in `internal/lab/sim`, and `TestTwoClocksBehindTheLogDoNotOutvoteTheRightOne` for the twin.

**Cost.** None. If the count is lost as well, one fast clock of three still ends expiries early.
