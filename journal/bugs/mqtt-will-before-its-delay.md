# A will was stored before its delay

- **Found by:** an independent test, by a model.
- **How it showed:** A DISCONNECT raised the session's expiry from 2 s to 100 s, and a will with a delay of 15 s came after 2 s.
- **Cause:** The edge cut the delay to the expiry at the CONNECT.
- **Fix:** From format 6 on the whole delay is stored, and the cluster cuts it when the connection ends.
- **Test:** `TestAWillsDelayEndsWithItsSessionAsThatLastStood` in `test`.
