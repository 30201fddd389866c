# Open: a salvage doubles or loses MQTT clients' unfinished messages, and drops their wills

- **Found by:** reading the documents, by a model.
- **How it shows:** A client has a PUBREC and has not sent its PUBREL when the group is salvaged. Its repeat is stored a second time. Its CONNACK says that no session is present, at which the standard has it drop its unfinished messages. Its will is neither stored nor listed.
- **Cause:** The lost log may have had its PUBREL, a SUBSCRIBE or a goodbye. So the salvage forgets packet ids and wills, and makes clients subscribe again.
- **Why it is open:** For packet ids no answer is right in every run. The CONNACK and a list of wills [could be improved](../mqtt-what-no-server-can-fix.md#the-independent-check), and that has not been tried.
- **Test:** the three parts of `TestASalvageKeepsAnMQTTSessionWhole` are expected to fail.
