# A folder that had missed a rotation still issued credentials

- **Found by:** an independent test, by a model.
- **How it showed:** `credential issue`, `enrol` and `renew` succeeded from such a folder, and its `authority status` said that the cluster trusted only its authority.
- **Cause:** Only commands that need the cluster compared the folder with the replicas' certificates, and only for the start of a rotation.
- **Fix:** All that issue do so, also for a rotation's end. The signer compares its folder with each edge's authorities.
- **Test:** `TestTwoCopiesOfTheFolderInARotation`.
- **Cost:** Issuing waits 2 s for a cluster whose machines are silent.
