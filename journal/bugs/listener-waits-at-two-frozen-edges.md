# Open: a listener waits for its keep-alive if both its edges freeze

- **Found by:** an independent tester (a model).
- **How it showed:** With three edges, a command did not come through the sound one for 3.5 minutes.
- **Cause:** A frozen edge looks like a lack of records, and the listener watches only two.
- **Fix:** None was built. Only traffic shows a freeze, so each idle device would have to ask every 20 s, or keep a connection to every edge. A `KeepAlive` of 14 s does the first.
- **Test:** `TestAListenerWhoseTwoEdgesFreezeTriesAThird`, which is expected to fail.
- **Cost:** None.
