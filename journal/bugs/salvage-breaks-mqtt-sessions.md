# A limit: a salvage doubles or loses MQTT clients' unfinished messages, and drops their wills

- **Found by:** reading the documents, by a model.
- **How it shows:** A client has a PUBREC and has not sent its PUBREL when the group is salvaged. Its repeat is stored a second time. Its CONNACK says that no session is present, at which the standard has it drop its unfinished messages. Its will is neither stored nor listed.
- **Cause:** The lost log may have had its PUBREL, a SUBSCRIBE or a goodbye. So the salvage forgets packet ids and wills, and makes clients subscribe again.
- **Fix, in part:** A gateway's session is first called present, even if it may have published only in the lost time. The edge closes that connection once its messages are finished, and only the next CONNACK says otherwise. That costs such a client one more connection. The salvage also lists the wills that it drops, in a file.
- **Why the rest is open:** For packet ids [no answer is right](../mqtt-what-no-server-can-fix.md) in every run. And a client may begin a message just before that last CONNACK.
- **Test:** `TestAfterASalvageAnMQTTClientFinishesItsMessageAndSubscribesAgain`.
