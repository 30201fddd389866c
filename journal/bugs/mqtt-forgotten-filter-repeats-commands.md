# A filter whose position gave way repeated commands

- **Found by:** reading the documents, by a model, and then run on the real programs.
- **How it showed:** A gateway acknowledged a command and unsubscribed. It subscribed to 18 other filters and left each. Back on the first, it got the command again.
- **Cause:** A gateway had 16 shared positions. An ended one gave way, and nothing else records how far its filter had come.
- **First fix:** In format 6 a position that has passed no record which the log still has gives way first. That left the repeat if all had passed one.
- **Fix:** In format 7 such a position never gives way. A gateway may have 256 with them, and a further filter is refused until their records have gone.
- **Not chosen:** Refusing the 17th. Read records stay in the log until it fills a quarter of the disk, so a program that subscribes to a new topic for each reply would stop at its 17th request. Such a program has always needed its topics discarded regularly, which also frees these positions. Starting a new filter later would skip its unread commands.
- **Cost:** A gateway's positions are a list, which each of its operations goes through. That is why the limit is not higher.
- **Test:** `TestAFilterThatReturnsAfterManyOthersRepeatsNoCommand` in `test`; `TestAnEndedSubscriptionThatPreventsARepeatGivesWayOnlyInFormat6` in `internal/replica/broker`.
