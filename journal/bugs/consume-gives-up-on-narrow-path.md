# `consume` never read on a path that drops large packets

- **Found by:** an independent tester (a model).
- **How it showed:** With packets over 1,280 bytes dropped, every run exited 1 after 10 s, with no record.
- **Cause:** A consumer turned to small segments after two silent connections of 5 s each, which is the default timeout.
- **Fix:** One that has never had a large frame turns after the first.
- **Test:** `TestANewConsumerFindsANarrowPathWithinTenSeconds` in `client`.
- **Cost:** A new consumer whose first edge is frozen uses small segments on its next connection.
