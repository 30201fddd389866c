# With an archive, the 1,025th discard was refused for a month

- **Found by:** reading the code, by a model.
- **Cause:** A discard is remembered until the floor passes it, and an archive holds the floor back. The limit was low because each read went through the whole list.
- **Fix:** A read finds its prefix's discards by a search, and format 8 remembers 16,384. That is over 500 a day for a month. One more is still refused, with that reason.
- **Test:** `TestADiscardIsNotRefusedForTheNumberOfEarlierOnes`.
