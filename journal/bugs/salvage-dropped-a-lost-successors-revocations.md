# A salvage dropped the revocations of a successor whose folder was lost

- **Found by:** an independent test, by a model. No release has it.
- **How it showed:** A gateway was revoked in a promoted standby, which was then lost with its folder. A salvage of the first cluster had the standby's `revoked.bin` beside its data. It said nothing of that file, and the gateway wrote again.
- **Cause:** Once the file [named its cluster](../whose-a-file-is.md), a salvage passed over any but those of clusters whose folders it could read. `--revoked` refused them too.
- **Fix:** No revocation is left out in silence. The file of each successor in `salvages.txt` applies. If any other file has a revocation that those lack, the command refuses until the operator gives it with `--revoked` or moves it away. Applying it unasked was rejected: a test cluster's leftover would revoke real gateways for good.
- **Cost:** A rehearsal's leftover file can stop a salvage until it is moved away.
- **Test:** `TestASalvageLeavesOutNoRevocationOfALostSuccessor`.
