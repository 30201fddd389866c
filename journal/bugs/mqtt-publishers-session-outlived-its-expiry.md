# An MQTT publisher's session outlived its expiry

- **Found by:** an independent tester (a model), with Paho for Python.
- **How it showed:** A program with a Session Expiry Interval of 3 s published at QoS 2, missed the answer and ended. 20 s later its next run was told that the session was present, and an equal message was acknowledged and not stored.
- **Cause:** Only sessions with subscriptions expired, though the CONNACK accepted the interval of any. The others kept their packet ids. A CONNECT could also resume a session whose time was up, since an entry reviews only 64, and after its commands.
- **Fix:** Every session ends at its interval, and a CONNECT checks that for itself. A full disk keeps a publisher from returning, so a session without subscriptions goes by the clock of the leases, which stops then; [others now do too](mqtt-expiry-on-a-full-disk.md). A flag in the CONNECT selects these rules, so that earlier logs run as they did.
- **Test:** `TestAnExpiredMQTTSessionSwallowsNoMessage` in `test`, and `TestAnMQTTSessionWithoutSubscriptionsEndsJustAtItsInterval` in `internal/replica/broker`.
- **Cost:** Format 4. A client that stays away for longer than its interval, and then repeats a message, has it stored twice, as the standard says. An idle cluster with such a session logs four empty entries a second. If a client's edge dies, nothing says when the connection ended, so the interval still begins up to three hours late.
