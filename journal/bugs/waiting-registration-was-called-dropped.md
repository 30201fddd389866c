# A write of which every copy was called dropped was stored

- **Found by:** an independent test, by a model.
- **How it showed:** On a full disk, a registration waited for a slot. Its first datagram had no mark, and its eight repeats had one. All nine were called dropped. The edge then restarted, the network delivered the first again, and the write was stored.
- **Cause:** [An earlier fix](repeat-brought-word-of-an-unmarked-datagram.md) noted that the first datagram might be copied when a repeat took over its answer. One of the three places that hand an answer over did not use it.
- **Fix:** The edge notes that once, when it accepts the command. Who gets the answer no longer matters.
- **Test:** `TestARepeatOfAWaitingRegistrationBringsNoWordOfADatagramThatAnotherEdgeCouldTake`.
- **Cost:** None.
