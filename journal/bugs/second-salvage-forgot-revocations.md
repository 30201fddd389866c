# A second salvage let a revoked gateway write again

- **Found by:** an independent tester (a model).
- **How it showed:** A gateway was revoked in the first successor. A better disk turned up, and was salvaged from the old folder, as the reference says. The gateway could write, and was listed as valid.
- **Cause:** The salvage read the earlier successor's folder only for its holds.
- **Fix:** `salvage/earlier.go` also takes over that folder's revocations and register, and its replicas' `revoked.bin` and `names.bin` are read.
- **Test:** `TestASecondSalvageKnowsWhatWasIssuedAndRevokedInTheFirst` in `test`.
- **Cost:** A revocation that was made in a rehearsal is taken over too, while that folder is where it was made.
