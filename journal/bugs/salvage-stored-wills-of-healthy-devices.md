# After a salvage the wills of healthy devices were stored

- **Found by:** an independent test, by a model.
- **How it showed:** Each persistent Paho device that publishes at QoS 1 was reported dead 3 s after it reconnected. No release has this bug.
- **Cause:** The edge [closes a publisher's first connection](salvage-breaks-mqtt-sessions.md), and that end counted as any other without a goodbye.
- **Fix:** That connection's will waits 5 s, as when an edge is stopped, and the next CONNECT drops it. Taking the end for a goodbye would lose the will of a device that has really died.
- **Cost:** A true will of that connection is 5 s late. A client that takes longer to come back is still reported.
- **Test:** `TestAClientThatIsSentAwayAfterASalvageHasTimeToComeBackBeforeItsWill`.
