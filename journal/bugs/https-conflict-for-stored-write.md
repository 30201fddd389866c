# HTTPS said "did not run" of a stored write, and stored part of a body

- **Found by:** two independent testers (models).
- **How it showed:** A one-call write whose session had taken a second request was answered `conflict` when it was repeated. A `PUT` that curl resumed stored its fragment as the record.
- **Cause:** The digest of one write was compared with a receipt of two. `Content-Range` was ignored.
- **Fix:** Only a receipt of one request is compared, and any other is answered `stale` with `applied_through`. `Content-Range` is `invalid`.
- **Test:** `TestAStoredWriteIsNoConflictThoughItsSessionWentOn` and `TestAPartOfABodyIsNotStoredAsAWholeRecord` in `test`.
- **Cost:** None.
