# A write was called dropped though a copy of its datagram could still run

- **Found by:** an independent test's reading of the code, by a model.
- **How it showed:** In a test of one edge, a datagram without the edge's mark was waiting for a full primary when its repeat came, with the mark. Both were called dropped. The client would say "did not run", though another edge would take a duplicate of the first.
- **Cause:** A repeat takes over the answer to its first copy. The edge checked the mark of the datagram that got the word, and not of the one that the word was about.
- **Fix:** A command that changes its asker remembers that its own datagram may be copied.
- **Test:** `TestARepeatBringsNoWordOfADatagramThatAnotherEdgeCouldTake`.
