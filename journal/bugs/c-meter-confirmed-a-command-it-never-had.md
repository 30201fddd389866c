# A command that a C meter never had was called delivered

- **Found by:** an independent test, by a model.
- **How it showed:** A meter got only the notice that a fleet command had expired. The cluster was salvaged from a disk that had the permit and not the notice. The meter's next confirmation made the fate `delivered`.
- **Cause:** The meter's place was past the command, and its advance named nothing as withheld. Go and Python name all that lies between their position and their place.
- **Fix:** Whenever an open shows the position behind the place, the next advance names that stretch. A foreign place is read again from the position.
- **Test:** `a_command_that_was_not_run_is_not_confirmed_after_a_salvage`.
- **Cost:** A command that did run, and whose confirmation was lost, may be called `may_have_had`.
