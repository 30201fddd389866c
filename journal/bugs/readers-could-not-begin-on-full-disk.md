# Readers could not connect or open on a full disk

**Found by** independent testers (models), and the simulator.

**How it showed.** From 30% of the reserve a gateway without a position, or one that uses MQTT, never got a priority command that had been acknowledged. The MQTT consumer whose position filled the disk could not connect to free it. Four shares of one name opened 10 s apart.

**Cause.** Reading takes a chain of steps, and the primary asked of each only whether it freed space by itself. The exceptions that had been added were single turns, for one command or one gateway.

**Fix.** A step is rated by what its credential has yet to read: the oldest record that holds the log, some other record, or nothing. Gateways may go a tenth of the reserve further than priority writes. Each credential has an allowance of bytes, so that it can take all its steps at once and cannot repeat them without end. Other consumers take turns, the longest wait first. The simulator now requires on a full disk too that no reader stands still.

**Test.** `TestAGatewayGetsTheLastPriorityCommandThatIsTaken`, `TestTheMQTTConsumerThatHoldsAFullDiskConnects`, `TestAllSharesOpenInOneTurn` and `TestAReaderThatReconnectsWithoutEndTakesOnlyItsAllowance` (`internal/replica`). `TestAReaderWithoutAPositionCanBeginOnAFullDisk` required a turn for each command. It now requires one for each credential, in order.

**Cost.** No format change. A new primary begins all allowances afresh.

**Since 0.5.0.** [Allowances](../owning-the-reserve.md) have replaced turns, so new consumers are no longer served in order. `TestAllSharesOpenInOneTurn` is now `TestAllSharesOpenWithinOneAllowance`.
