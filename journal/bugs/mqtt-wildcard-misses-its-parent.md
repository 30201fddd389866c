# A gateway's filter `a/#` did not match the topic `a`

- **Found by:** reading the documents, by a model.
- **How it showed:** A gateway subscribed to `commands/gw/valve/#`. It got no record of `commands/gw/valve`, though the standard says that it should.
- **Cause:** Only a consumer's subscription was widened to the parent topic, since a gateway's position outlasts its subscriptions and its prefix could not change.
- **Fix:** In format 6 that prefix follows the reader's. A position stays narrow once the parent topic has had a record, since widening it would release that unread or [send it again](mqtt-upgrade-reran-parent-commands.md).
- **Test:** `TestAGatewaysWildcardMatchesItsParentTopic` and the one after it in `test`.
- **Second fix:** A tester's second session returned from before the upgrade, after the parent topic had had a record. Its own position stayed narrow, so it narrowed the shared one, and with that the first session's filter. Now a session's position follows a shared one that is wide, and only an open narrows a position: `TestASessionFromBeforeAParentTopicWasAddedDoesNotTakeItFromAnother`.
- **Cost:** A connection from before format 6 is closed once, at its first acknowledgement after another session has widened the position.
