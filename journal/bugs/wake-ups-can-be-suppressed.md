# Open: somebody on the path can redirect or suppress wake-ups

- **Found by:** reading the documents, by a model.
- **How it shows:** It has not been run. A listener's commands would wait until its next read.
- **Cause:** An edge takes a `Listen` from whichever address brings it first, and the answers to a TCP connection's checks are not sealed.
- **Why it is open:** No fix has been tried. The checks could be sealed, and an address challenged before it is registered. Nothing can prevent dropped packets.
- **Test:** none.
