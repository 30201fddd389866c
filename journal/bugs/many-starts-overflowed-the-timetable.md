# Many starts in one outage wedged an outbox, or dropped timely writes

**Found by** an independent tester (a model).

**How it showed.** With `publish --outbox --deadline 24h` from cron and the link down, the 32nd run failed for good with "a state of 1542 bytes". With a short name it went on, and refused the oldest lines as late.

**Cause.** The outbox keeps an entry for each run that stored deadlines. 32 of them did not fit beside a long name and a ticket. Beyond 32 the two oldest were merged, and forgot their boot.

**Fix.** At most 18 are kept, which always fit. The two neighbours that lose least are merged, and runs of one boot keep it. Those differ only by what the wall clock was set in between.

**Test.** `TestDeadlinesOutlastManyStartsInOneOutage`.

**Cost.** A gateway that reboots in an outage begins to merge runs after 18 of them, which makes their deadlines earlier by the time between two boots.
