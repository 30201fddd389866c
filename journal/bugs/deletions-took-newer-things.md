# A deletion took what was made after it began

**Found by** an independent tester (a model).

**How it showed.** `consumers delete` of a name with shares also deleted the position that a restarted worker had just made, and its unread records were released. `topics --delete --discard` took a write that was acknowledged while it was listing topics.

**Cause.** Each change was dated as it was sent, and there was one for each share, though the first removes them all.

**Fix.** Both commands read each group's commit number before anything else, and every change carries it. A name's shares take one change.

**Tests.** `TestDeletingSharesTakesOneCommandThatCannotReachASuccessor` and `TestADiscardLeavesWhatIsWrittenWhileItWaitsForAnotherGroup`.

**Cost.** One more question to each group.
