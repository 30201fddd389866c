# An accepted will was dropped at a limit

- **Found by:** reading the documents, by a model.
- **How it showed:** A will on a new topic was not stored once the cluster had as many topics as it may. The limit on retained messages did the same.
- **Cause:** The limits were checked only when the will was due.
- **Fix:** From format 6 on the CONNECT is refused if the will does not fit, and an accepted will is stored beyond the limits. Each credential has at most 64 wills, which bounds the excess. Making the topic at the CONNECT would have used one for each client that then says goodbye.
- **Test:** `TestAnAcceptedWillIsStoredThoughTheLimitOnTopicsIsReachedMeanwhile` in `test`.
- **Cost:** At the limit, a device whose will has a new topic cannot connect.
