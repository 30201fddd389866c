# Open: a filter whose position gave way repeats commands

- **Found by:** reading the documents, by a model, and then run on the real programs.
- **How it showed:** A gateway acknowledged a command and unsubscribed. It subscribed to 18 other filters and left each. Back on the first, it got the command again.
- **Cause:** A gateway has 16 shared positions. An ended one gives way, and nothing else records how far its filter had come.
- **Fix:** None was attempted in code. Starting later would skip the unread commands of a filter that is really new, and refusing a 17th would shut out firmware that changes its filters. Left to try: prefer to give up positions that have passed no retained record. That would mend this case, though not 17 filters that all had commands.
- **Test:** `TestAFilterThatReturnsAfterManyOthersRepeatsNoCommand` is expected to fail.
