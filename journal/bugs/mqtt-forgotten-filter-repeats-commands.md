# Open: a filter whose position gave way repeats commands

- **Found by:** reading the documents, by a model, and then run on the real programs.
- **How it showed:** A gateway acknowledged a command and unsubscribed. It subscribed to 18 other filters and left each. Back on the first, it got the command again.
- **Cause:** A gateway has 16 shared positions. An ended one gives way, and nothing else records how far its filter had come.
- **Fix, in part:** In format 6 a position that has passed no record which the log still has gives way first, since forgetting it repeats nothing: `TestAFilterThatReturnsAfterManyOthersRepeatsNoCommand`.
- **Still open:** A 17th filter, when each ended position has passed such a record of its prefix. With bounded room something must then give. Starting later would skip the unread commands of a filter that is really new. Refusing would stop a program that subscribes to a new topic for each reply, for as long as another consumer keeps those records. More room would only move the limit.
- **Test:** `TestAFilterThatReturnsAfterSixteenOthersWithCommandsRepeatsNone` is expected to fail.
