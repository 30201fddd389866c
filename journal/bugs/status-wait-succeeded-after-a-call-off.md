# `status --wait` succeeded after a call-off

**Found by** an independent test, by a model.

**How it showed.** One operator ran `spread` or `resize`, and waited. Another called it off. The wait exited 0, the first operator deleted the old folders, and only partial copies of the log were left.

**Cause.** The wait asked only whether a plan was still under way. For moves that came with logging them, since a folder then dropped its own move on hearing of the call-off.

**Fix.** A wait keeps the plans of its folder, and those that it sees, and fails once the primary shows that one will never happen. A called-off move stays in its folder until that operator calls it off too, or asks again. Failing only once was rejected, since a script that repeats the wait would then go on.

**Tests.** `TestAWaitFailsOnceAnotherOperatorHasCalledItsPlanOff`, `TestASpreadThatWasPartlyCalledOffIsNotForgottenAndCanBeRepeated`, `TestEveryOperatorKnowsOfAMoveThatIsUnderWay`.

**A wait that begins later.** The log keeps only a replica's latest plan, so the first fix missed a wait that began after a later move or resize had taken over. That wait now compares its folder with where the replicas are.
It fails if a replica is on the host that the folder's move was to leave, whatever put it there. It also fails if the replica is on a third host and a move was called off since, or if the serving lineup copied its log from one before the folder's.
Logging every call-off was rejected: the list would have no bound, and would not cover a move that succeeded and was then undone, which is as dangerous.
`TestAWaitFailsThoughALaterMoveHasTakenOverSinceTheCallOff` and `TestAWaitFailsThoughALaterResizeHasTakenOverSinceTheCallOff` show it.

**Cost.** `status` writes nothing, so a folder does not know that its operator saw a move finish. If another operator moves that replica back, its waits fail until `move --call-off` accepts that.
Any command that saves `cluster.toml` accepts the other two cases, in which no folder that the operator would delete is in use.

**After two later resizes,** nothing shows whether the folder's was called off. The group is not where that operator asked for it in either case, so the wait fails until `resize --call-off` accepts that. This also stops a folder whose resize had succeeded. `TestAWaitFailsThoughTwoResizesHaveTakenOverSinceTheCallOff` shows it.
