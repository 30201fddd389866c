# Open: a listener waits for its keep-alive if both its edges freeze

- **Found by:** an independent tester (a model).
- **How it showed:** With three edges, a command did not come through the sound one for 3.5 minutes.
- **Cause:** A frozen edge looks like a lack of records, and the listener watches only two.
- **Fix:** None was built, since each one breaks another promise: an idle listener uses under 9 MB a month, and [it takes 8.3](../coming-back.md#a-listener-at-a-frozen-edge).
  A frozen edge's kernel still answers, and a sound edge cannot call a device. So within 20 s a device must hear from an edge's process, or already have a connection to the sound edge.
  The first takes at least 30 MB a month. The second takes a lookout at every edge, at about 2 MB each, so over 10 MB with three edges, and a socket for every listener at every edge. A `KeepAlive` of 14 s does the first.
- **Test:** `TestAListenerWhoseTwoEdgesFreezeTriesAThird`, which is expected to fail.
- **Cost:** None.
