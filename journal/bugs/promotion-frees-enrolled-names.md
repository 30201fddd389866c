# Open: a promotion without the old folder frees enrolled names

- **Found by:** an independent test, by a model.
- **How it shows:** In one run, a name that had enrolled since the standby was made was free for another key after the promotion.
- **Cause:** Probably that factory keys are recorded only in the signer's folder, and a backup does not carry them.
- **Why it is open:** No fix has been tried.
- **Test:** none.
