# A lookout came back minutes after its edge did

- **Found by:** an independent tester (a model).
- **How it showed:** One edge was down for 70 s and returned. When the other froze 5 s later, most Go and Python listeners had no command after 30 s, where 20 s is promised.
- **Cause:** The lookout's pause between dials grew to an eighth of its wait of 25 minutes. In Go its patience with a silent edge doubled too, as if the link were slow.
- **Fix:** The pause is at most 8 s. The Go lookout takes its patience from the main connection, which shares its link.
- **Test:** `TestALookoutKeepsTryingAnEdgeThatIsDown` in `internal/gateway/consumer`, and `tests/test_lookout.py` in Python.
- **Cost:** While an edge is down, each listener that has no other for its lookout dials it about every 6 s.
