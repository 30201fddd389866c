# An expired command reached a device when its link came back

- **Found by:** reading the documents, by a model.
- **How it showed:** Over MQTT and HTTPS, a command lay in the edge's socket past its expiry, and TCP delivered it later.
- **Cause:** The edge judged a command only as it wrote it.
- **Fix:** On Linux the edge resets a connection whose peer has not acknowledged a command, or its PUBREL, by the expiry. It allows at least a second. TCP_USER_TIMEOUT covers a socket that is closed first, or whose edge dies.
- **Test:** `TestAConnectionIsResetIfACommandExpiresBeforeItHasArrived` in `test`.
- **Cost:** A timer and about six system calls for each write that has a command with an expiry.
