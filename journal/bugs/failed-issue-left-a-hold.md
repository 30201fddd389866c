# A failed `credential issue --follow` left a hold that stopped writes

**Found by** an independent tester (a model), in the fix for [commands that were not held](commands-were-not-held.md).

**How it showed.** `--out` could not be written. The cluster held the prefix all the same, for a gateway that did not exist, until the disk was full. Issuing the name without `--follow` did not end the hold, and no command named the gateway.

**Cause.** The hold was committed before anything was written, and the folder kept no trace of it. The cluster is told only of names that the register shows to follow something.

**Fix.** Certificates are written to a hidden folder first, so only a change of name is left after the hold. Before it asks for the hold, the command notes the names in the register. The name's next certificate is then told to the cluster whatever it follows, and until then every command names the gateway.
A hold is not taken back unasked: a killed command may have left a certificate, and another folder may have issued the name.

**Test.** `TestAnIssueThatFailsLeavesNoHoldThatCannotBeEnded`.

**Cost.** One more line in the register for each follower, which earlier versions pass over, and one more reading of the register in each command.
