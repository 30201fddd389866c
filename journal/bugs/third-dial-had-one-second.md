# A listener that had met two frozen edges gave the third one second

- **Found by:** `TestAListenerThatStartsGetsPastTwoFrozenEdges`, in a whole run at a load average of over 200.
- **How it showed:** Three listeners of twelve had no command after 9 s, and blamed a frozen edge. The sound edge had logged a handshake that its client broke off.
- **Cause:** A Go listener dials a further edge every 2 s, but all its dials shared the first one's 5 s. So the third had one second for its handshake and greeting, which a slow mobile link needs too. After that silence the listener tries one edge at a time.
- **Fix:** Each further dial has 5 s of its own. Python already left its third dial 7 s.
- **Test:** `TestAnEdgeThatIsDialledAfterTwoFrozenOnesHasItsOwnTimeForAHandshake`.
- **Cost:** If three edges are silent, a listener's first try ends after 9 s, and not 5.
