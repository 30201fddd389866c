# A key file was refused after an editor had saved it

- **Found by:** an independent test, by a model.
- **How it showed:** With a byte-order mark or trailing spaces, the right file was "not a file of secret keys".
- **Cause:** It was parsed without decoding or trimming.
- **Fix:** It is read like other text files, and an error names the line.
- **Test:** `TestKeysAreReadAsEditorsSaveThem`.
