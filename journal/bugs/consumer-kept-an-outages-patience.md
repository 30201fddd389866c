# A consumer kept the patience of an outage

- **Found by:** the simulator, when sites were lost while a run was being set up. That fault was then made lighter, and is now as it was.
- **How it showed:** After eight silences, a Go or Python consumer stayed at a frozen edge for 160 s, where it usually allows 5.
- **Cause:** Timeouts double the limit, to suit a slow link, and an outage looks the same. Each quick answer took back only one timeout, and greetings and refusals took back none.
- **Fix:** An answer, a refusal or an edge's word to wait takes back every timeout that a link of its speed cannot explain. A greeting takes back only those of dials, since an answer may need far longer than a handshake.
  A dial gets at most 40 s, since an edge allows a handshake 25.
- **Tests:** `TestAnOutageLeavesNoLongPatience` and `TestASlowLinkKeepsItsPatience`, and `test_moving.py` for Python.

## Still open

A dial that meets a frozen edge before any edge has spoken again takes up to 40 s. Dialling others beside it would end that, but could keep a very slow link from finishing any handshake.
Edges that greet and then stay silent throughout an outage still raise the limit to 160 s, until one answers.
