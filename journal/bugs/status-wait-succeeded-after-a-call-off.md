# `status --wait` succeeded after a call-off

**Found by** an independent test, by a model.

**How it showed.** One operator ran `spread` or `resize`, and waited. Another called it off. The wait exited 0, the first operator deleted the old folders, and only partial copies of the log were left.

**Cause.** The wait asked only whether a plan was still under way. For moves that came with logging them, since a folder then dropped its own move on hearing of the call-off.

**Fix.** A wait keeps the plans of its folder, and those that it sees, and fails once the primary shows that one will never happen. A called-off move stays in its folder until that operator calls it off too, or asks again. Failing only once was rejected, since a script that repeats the wait would then go on.

**Tests.** `TestAWaitFailsOnceAnotherOperatorHasCalledItsPlanOff`, `TestASpreadThatWasPartlyCalledOffIsNotForgottenAndCanBeRepeated`, `TestEveryOperatorKnowsOfAMoveThatIsUnderWay`.

**Still open.** A wait that begins after a later move or resize has taken over cannot tell whether its own happened first, and succeeds.
