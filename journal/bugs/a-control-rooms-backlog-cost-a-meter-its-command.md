# A control room's backlog made the size limit delete a meter's command

**Found by** an independent test, by a model.

**How it showed.** The control room, issued as a gateway that follows `reports/`, stopped reading. With `--max-size 16MiB` and 48 MB of reports, an offline meter's only command was deleted.

**Cause.** The limit spared whatever any gateway had yet to read. The reports did not fit, and the only remedy gave up everything.

**Fix.** From format 8 on the primary samples the spared records, and logs which prefixes and filters to give up, largest first. [Sparing commands](../sparing-commands.md#giving-up-the-largest-holders-first) has the options.

**Tests.** `TestTheLargestInterestsAreGivenUpAndNoOthers`, `TestAFilterThatIsGivenUpStaysSoThroughACheckpointAndCostsNoOther`, `TestTooManyLargeInterestsDoNotDefeatTheLimit`.

**Cost.** A rule, a checkpoint section and a longer command. If giving up the largest holders does not help, the log stays over its limit for about 20 s and three sweeps, where it was 5 s. With more than a few hundred large holders everything is still given up.
