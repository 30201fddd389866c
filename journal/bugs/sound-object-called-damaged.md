# A sound object behind a proxy was called damaged

- **Found by:** an independent test, by a model.
- **How it showed:** `verify` and `restore` refused objects that came in chunks.
- **Cause:** An unknown length was taken for damage, and a proxy's own 404 for a missing object.
- **Fix:** The checksum decides, and only S3's own error means that an object is missing.
- **Test:** `TestS3BehindAFaultyProxy`.
