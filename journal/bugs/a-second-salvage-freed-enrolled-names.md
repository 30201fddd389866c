# A second salvage freed enrolled names

Found by an independent test, by a model.

**How it showed.** After a second salvage from the original folder, another key could enrol under a name that the first successor had bound. `authority retire` also shut out a gateway that had renewed there.

**Cause.** The salvage took over an earlier successor's register, but not its `signed.db`, `seen.db` or `factories.pem`.

**Fix.** It merges those three too. If two folders bound one enrolment to different keys, the binding in the folder that is salvaged from stays, or else the earliest successor's.

**Test.** `TestASecondSalvageKeepsWhatTheFirstSuccessorsSignerRecorded`.
