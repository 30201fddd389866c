# Open: a gateway's filter `a/#` does not match the topic `a`

- **Found by:** reading the documents, by a model.
- **How it shows:** A gateway subscribes to `commands/gw/valve/#`. It gets no record of `commands/gw/valve`, though the standard says that it should.
- **Cause:** Only a consumer's subscription is widened to the parent topic.
- **Why it is open:** No fix has been tried.
- **Test:** `TestAGatewaysWildcardMatchesItsParentTopic` is expected to fail.
