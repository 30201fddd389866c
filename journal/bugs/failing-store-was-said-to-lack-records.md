# One failed request made a restore say that records were lacking

- **Found by:** a review of the code, by a model.
- **How it showed:** By reading: any error while a lost index was made anew became "lacks". The restore then succeeded, and pointed at the old store.
- **Cause:** The outcome was a string, which could not tell a lack from a failure.
- **Fix:** An error is returned as one, and fails the restore.
- **Cost:** A store that may only be read cannot be restored to a time that needs a new index. Copy it to a folder first.
- **Test:** `TestAStoreThatFailsIsNeverSaidToLackAnything` fails each call in turn.
