# In format 4, a group on old disks served again after a restart

**Found by** reading the code, by a model. Version 0.5.0 listed it as a known issue.

**How it showed.** During a rolling upgrade from 0.4.0 the cluster served in format 4. A group that an edge had proved to be on old disks
served again once its replicas and that edge had restarted. In the same format, a gateway's ninth MQTT client took the session of one that was connected.

**Cause.** Format 4 has no command that logs the proof, and its rule for MQTT seats is fixed, since replicas of 0.4.0 apply it.

**Fix.** This version does not serve in format 4. It applies such a log, and turns to format 6 before it answers anybody, as it does for formats 1 to 3.
The code that worked beside nodes of 0.4.0 is deleted. The alternative was a file for the proof in each replica's folder, and a refusal at the edge
before the log. Both would have been new code for one old format, and would have left that format's other bugs.

**Tests.** `TestALogFromBeforeFormat5ServesNobodyUntilItIsInTheNewest` and `TestAnEdgeFromBeforeFormat5IsRefused`.
`TestAReleasesFilesWorkAfterAStop` and `TestReleasedDataOpensWhole` open the data of all five releases.

**Cost.** A cluster of 0.4.0 must stop for its upgrade, which can end its pending deadlines and cannot be rolled back. To avoid that, it goes to 0.5.0 first.
