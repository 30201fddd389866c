# Status changed its remedy for a moment

**Found by** `TestEveryStopHasACommand`, when other changes shifted its runs.

- **Just after a replica that kept exiting had started,** it had heard nobody, and so seemed to return the others' blame. The remedy was then to mend the connections. A run now blames nobody in its first timeout: `TestTheRemedyIsTheSameJustAfterAReplicaThatKeepsExitingHasStarted`.
- **Just after each futile cold start,** by a replica whose entries reached nobody, the backups said that the group served, and there was no remedy. A backup now says that it waits, if its primary's entries do not reach it and the view has committed nothing. The pair `5-rebuilt-third-hidden-before-empty-stays` showed that.
