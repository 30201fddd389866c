# A listening gateway went deaf at a split

**Found by** an independent test, by a model.

**How it showed.** A gateway followed `alarms/`, and was issued again as `split` advised. After the split its old connection got no error and none of the moved writers' records, and was then sent a later record.

**Cause.** `split` went by each name's newest certificate. The edge judged a gateway's prefix only when a read was asked, and not while it waited.

**Fix.** `split` counts every certificate that is not revoked, for writers of commands too. The first split ends each gateway's waiting read that is not of commands, and the edge then refuses it. A gateway that rests without a read is woken for the same refusal. The first fix overlooked those. Ending every waiting read would make all listeners ask again at once.

**Tests.** `TestAGatewayThatFollowsMoreThanCommandsHoldsUpASplitOrIsStoppedAtOnce`, `TestASplitWakesOnlyTheListenersOfOtherPrefixesThanCommands`.

**Cost.** An operator must revoke such old certificates before a split.
