# A limit that was lifted before the upgrade came back in a restore

**Found by** an independent test, by a model.

**How it showed.** Under 0.4.0 an age limit was set and later lifted. After the upgrade, a restore or salvage to the time between had the limit again, and deleted unread records.

**Cause.** `names.bin`, backups and the exchange between groups carry only the directory's facts. A limit became a fact only when it was next set.

**Fix.** The first group's primary logs an *inherited* fact for each limit of an upgraded log that has none. It uses a command of format 5, so a cluster that has long been in that format gets them too. A group whose restore is unfinished logs none.
Simply deciding the first group's values would have imposed them on a group with a laxer limit, and deleted its records. So another group logs its own before it takes those, and the stamps are chosen so that the most generous wins.
`restore finish` now also gives a restored group the others' facts itself. Before, it could finish a moment before they arrived.

**Test.** `TestALimitThatWasLiftedBeforeTheUpgradeStaysLiftedAfterASalvage`.

**Cost.** Two small entries, once. A backup or `names.bin` that 0.5.0 wrote last does not have these facts.
