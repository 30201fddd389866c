# A sender of many small fleet commands was throttled as a babbler

- **Found by:** an independent test, by a model.
- **How it showed:** After 1,000 commands at one edge, the control room was listed as `babbling` and got about 30 a second there. Over HTTPS it was told that the cluster had no room. 0.5.0 throttled it too.
- **Cause:** A send first reads the clock. The edge refunded the part, but not that request.
- **Fix:** In format 6 the answer says whether a request stored a new part or ended a command, and the edge rewards that as it does a write. Rewarding every successful part was rejected, since repeats would then earn credit. A sender that is throttled is told so.
- **Test:** `TestASenderOfManySmallCommandsIsNotThrottled`.
