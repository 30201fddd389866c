# An MQTT session did not expire while the cluster was idle

- **Found by:** an independent tester (a model).
- **How it showed:** A session with an expiry of 8 s kept its positions for over 20 s. A test that waits for an expiry of 2 s failed by chance.
- **Cause:** Expiry goes by log time, which moves only with entries. A primary with no commands proposed them for leases, but not for MQTT sessions.
- **Fix:** It proposes them while any session may expire.
- **Test:** `TestAnMQTTSessionExpiresWhileTheClusterIsIdle` in `test`.
- **Cost:** An idle cluster with such a session logs four empty entries a second, as one with a lease does.
