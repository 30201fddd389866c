# One changed bit in `moved.json` shut out a replica for good

- **Found by:** an independent test, by a model.
- **How it showed:** One digit of a date rose in one replica's file. Every node learnt the false date, and refused the healthy replica as its own old machine. The group had no primary, and neither deleting the file nor `replace` helped.
- **Cause:** The file had no checksum, and the later of two dates always wins.
- **Fix:** Every JSON file that a node keeps ends in a checksum. A book that fails it is renamed to `moved.json.damaged`, and the node learns the same from its peers.
- **Cost:** None. A file of 0.7.0 gets its checksum when it is first read, so damage from before then is not seen.
- **Test:** `TestNoChangedBitInABookIsBelieved`.
