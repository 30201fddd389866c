# `replace` could give one site a majority

**Found by** reading the code, by a model.

**How it showed.** `replace --host` put a replica at a site to which another operator had moved one of the same group. That site's loss would have stopped the group.

**Cause.** It went by its own `cluster.toml`, which had no site for the other replica's new host.

**Fix.** It also goes by the sites in the directory, for every host but the new one.

**Test.** `TestAReplacementKnowsTheSiteThatAnotherOperatorGaveAHost`.

**Second fix.** `replace --host` did not record its own host's site, so two operators' replacements could still give one site a majority. It now does, if its group has a primary: `TestAReplacementKnowsTheSiteOfAnotherOperatorsReplacement`.

**Third fix.** Without a primary nothing could be logged. The new folder now has its host's site, the replica passes that on with its address, and the primary logs it if the directory has none: `TestTheSiteOfAReplacementInAnOutageIsKnownToOtherOperators`. While group 0 has no primary, the other commands have the other groups log the sites. That part has no test.
