# A silent database hung the sink

- **Found by:** an independent test, by a model.
- **How it showed:** with the database's packets dropped, a sink with `--timeout 5s` still ran after 90 s, and had said nothing.
- **Cause:** only connecting had a deadline. That was one for all the hosts of a DSN, so a silent first host left none for its standby.
- **Fix:** all work runs under a watchdog, which fires when the database has taken nothing and answered nothing for `--timeout`. Each host has its own deadline.
- **Test:** `TestASilentDatabaseIsAnOutage`.
- **Cost:** without `--follow`, a wait for a lock that lasts longer than `--timeout` now fails the run.
