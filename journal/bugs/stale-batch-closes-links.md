# Replicas of several groups closed the links of healthy edges

- **Found by:** an independent tester (a model).
- **How it showed:** Under plain load the primary logged `malformed frame` about twice a second, and the edge redialled and repeated its batches.
- **Cause:** The check of a batch's group ran after every frame, on the last batch, whose buffer a later frame had overwritten.
- **Fix:** `Request.Parse` forgets the last batch first.
- **Test:** `TestAFrameIsNotJudgedByTheBatchBeforeIt` in `internal/replica`.
- **Cost:** None.
