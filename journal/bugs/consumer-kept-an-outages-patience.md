# A consumer kept the patience of an outage

- **Found by:** the simulator, when sites were lost while a run was being set up. That fault was then made lighter, and is now as it was.
- **How it showed:** After eight silences, a Go or Python consumer stayed at a frozen edge for 160 s, where it usually allows 5.
- **Cause:** Timeouts double the limit, to suit a slow link, and an outage looks the same. Each quick answer took back only one timeout, and greetings and refusals took back none.
- **Fix:** An answer, a refusal or an edge's word to wait takes back every timeout that a link of its speed cannot explain. A greeting takes back only those of dials, since an answer may need far longer than a handshake.
  A dial gets at most 40 s, since an edge allows a handshake 25.
- **Tests:** `TestAnOutageLeavesNoLongPatience` and `TestASlowLinkKeepsItsPatience`, and `test_moving.py` for Python.

## The two waits that were left

- **A dial that met a frozen edge** before any edge had spoken again took up to 40 s. Another edge is now dialled beside it once it has brought no byte for 4 s, or 5 s in Python. A slow link brings bytes, so it gets no further handshake: `TestAfterAnOutageAFrozenEdgeCostsAConsumerOrACommanderOnlySeconds`.
- **Edges that greeted and stayed silent** raised the limit to 160 s. Capping it after a quick handshake was not chosen, since an edge that waits for a slow replica is as silent, and a new connection starts that read again. While the limit is raised and the handshake was quick, the consumer pings, and leaves an edge that does not answer: `TestAfterAnOutageItLeavesAFrozenEdgeSoonAndWaitsAtOneThatAnswersPings`, and `test_moving.py`.
- **Cost:** a ping every 2.5 s of such a silence. A link whose handshake takes over 0.6 s keeps the long patience, and so does a Go transport of the program's own.
