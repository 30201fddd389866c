# A consumer was given every topic unasked

**Found by** a review of the design, and shown by an independent tester (a model).

**How it showed.** In a folder from before the register, issuing a narrow consumer again gave it every topic. So did a mistyped name in any folder.

**Cause.** A name that was not on record was taken for new, and the cluster cannot know of a consumer without a position.

**Fix.** The default of every topic holds only if the register is complete and no consumer in it has fewer, so that it cannot widen anybody. Otherwise `--topics` or `--all-topics` is needed. Requiring them always would have broken documented commands where nothing is at risk.

**Test.** `TestAConsumerIsNotWidenedUnasked` in `cmd/harrowgate`. `TestRotationWidensNothing` had required the default in an older folder, and now requires the refusal.

**Cost.** Some scripts need `--all-topics`.
