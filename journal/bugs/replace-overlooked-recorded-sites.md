# `replace` could give one site a majority

**Found by** reading the code, by a model.

**How it showed.** `replace --host` put a replica at a site to which another operator had moved one of the same group. That site's loss would have stopped the group.

**Cause.** It went by its own `cluster.toml`, which had no site for the other replica's new host.

**Fix.** It also goes by the sites in the directory, for every host but the new one.

**Test.** `TestAReplacementKnowsTheSiteThatAnotherOperatorGaveAHost`.

**Second fix.** `replace --host` did not record its own host's site, so two operators' replacements could still give one site a majority. It now does, if its group has a primary: `TestAReplacementKnowsTheSiteOfAnotherOperatorsReplacement`.

**Still open.** Without a primary nothing can be logged, and no later command makes up for that until it changes the hosts: `TestTheSiteOfAReplacementInAnOutageIsKnownToOtherOperators`.
