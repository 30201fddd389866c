# A missing or older register was taken for the whole one

**Found by** reading the code, by a model.

**How it showed.** `restore finish` from an `add-operator` folder ended the wait for the register after an upgrade from 0.3.0. `split` from an older copy of the folder overlooked listeners.

**Cause.** Both read the folder's register, and a missing file reads as an empty one.

**Fix.** `restore finish` refuses to end that wait from a folder that has neither a register nor the authority. `split` compares the register with the mark in the log, and needs `--force` if it is behind. That mark moves only for gateways with `--follow`.

**Tests.** `TestAfterAStopTheFirstGroupAwaitsTheOperatorsRegister`, `TestAGatewayThatFollowsMoreThanCommandsHoldsUpASplitOrIsStoppedAtOnce`.
