# One header stopped the sink in a database without an encoding

- **Found by:** an independent test, by a model.
- **How it showed:** in a database in `SQL_ASCII`, a header with U+2028 made every run fail.
- **Cause:** Go's JSON escapes U+2028 and U+2029, and such a database refuses escapes beyond ASCII.
- **Fix:** the sink sends both as they are.
- **Test:** `TestTheSinkStoresAnyHeaderInADatabaseWithoutAnEncoding`.
