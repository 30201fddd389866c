# An edge that started first with a wrong clock made clients give up

- **Found by:** an independent test, by a model.
- **How it showed:** After a power cut, the edges started in 1970, 8 s before the replicas. New clients ended with "expired certificate", despite a timeout of 40 s.
- **Cause:** An edge goes by its own clock until it hears the cluster's date, and clients take that alert for final.
- **Fix:** Until then the edge hangs up without that alert, so clients try again. It still sends every other alert.
- **Test:** `TestAnEdgeWithoutTheClustersDateRejectsNobodyForGood`.
