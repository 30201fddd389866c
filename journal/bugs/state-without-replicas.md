# `FuzzDecode` failed on a state without replicas

- **Found by:** an independent tester (a model).
- **How it showed:** The fuzz target failed within 20 s. No node sends such a frame.
- **Cause:** `State.Decode` took the later fields with a count of 0 replicas, which `Append` uses to mean that they are absent.
- **Fix:** Such a frame is malformed.
- **Test:** `TestAStateThatHasTheLaterFieldsNamesItsReplicas` in `internal/proto/wire`.
- **Cost:** None.
