# Runs of `publish --dir` were read out of order on several groups

**Found by** an independent tester (a model).

**How it showed.** Sixteen lines, each published after the last was acknowledged, were read as 0, 2, 6, 8, 11, 12, 1 and so on.

**Cause.** Each run made up a credential's name, and the name chose the group.

**Fix.** Without `--parallel`, the topic chooses the group. A reader's share still goes by the name: one name for all runs would make runs at the same time wait for each other.

**Test.** `TestRunsOfPublishToOneTopicStayInOrderOnSeveralGroups`.

**Cost.** None.
