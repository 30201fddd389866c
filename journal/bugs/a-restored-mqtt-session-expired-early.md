# A restored MQTT session expired early

**Found by** reading the code, by a model.

**How it showed.** In a unit test, a session that was nearly expired in the restored log lost its position before the restore was finished. Its client may have returned in the lost time, and would then lose unread records.

**Cause.** The interval counted from the last use that the restored log knew of.

**Fix.** In format 6, the interval of a session whose client has not connected since the restore counts from `restore finish`.

**Test.** `TestARestoredMQTTSessionHasItsWholeIntervalAfterTheFinish`.
