# A disk that is left full keeps growing (open)

**Found by** reading the code.

**How it shows.** With `--max-age`, a full log grows by about 100 bytes a second until records are old enough to go. A reader that keeps reconnecting adds 20 bytes a second. That is 8.6 MB and 1.7 MB a day, so a small reserve is used up and the budget is passed.

**Cause.** Log time moves only with entries, and by at most a second with each, so ageing takes an empty entry every second. A reader's allowance refills without end.

**Why it is open.** Both are what ends a shortage. Without the entries no record would reach its age, and without the allowance the consumer that holds the log could be shut out for good. Larger steps of log time would cut the first, but change the rule that keeps an outage from ageing leases. No fix was attempted.

**Test.** `TestADiskThatIsLeftFullDoesNotGrow` (`internal/replica`), which is expected to fail.
