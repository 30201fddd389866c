# After one command on a test cluster, a C meter ran no real one

- **Found by:** an independent test, by a model.
- **How it showed:** With the real cluster's credential, every new command was doubtful.
- **Cause:** The test cluster had started later, so its commit numbers were higher. The library took every other cluster for a salvage of its own.
- **Fix:** It saves the id for which its authority was first made, which a salvage and a rotation keep. A credential with another makes it forget its commands and its lists of distrust.
- **Test:** `a_test_cluster_s_commands_cast_no_doubt_on_the_real_one_s`.
- **Cost:** Eight bytes at the end of the saved ticket, which 0.7.0 ignores. Flash of 0.7.0 takes the id of the first credential that it meets.
