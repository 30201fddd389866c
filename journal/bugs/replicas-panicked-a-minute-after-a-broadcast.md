# Every replica panicked a minute after a fleet command

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** Any fleet command or fate that came 60 s after a command for 32 recipients or more ended all replicas of the group, and again at each restart.
- **Cause:** The cache of recipients' hashes (`fates/hashed.go`) dropped its oldest part in one assignment of two values. Go made the call that clears the element before it followed the element's pointer.
  No test or drill lasted for a minute after so large a command, and the full CI passed.
- **Fix:** Two statements.
- **Test:** `TestTheOldestPartsForgetTheirHashesByAgeAndByCount`.
