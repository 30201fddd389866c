# A full disk shut out the gateway whose held records filled it

**Found by** seed 933000665 at `77a20f4f`, with `-focus read-errors,resize`. Neither theme has a part in it. Release 0.6.0 (`9cc0fc74`) has it too: the four tests of a single reader fail there alike.

**How it showed.** Writes stopped for good. Records that were held for an MQTT gateway, which had yet to subscribe, filled the room for kept ones. So a few unread records of another topic could not be kept, and held the log.
Each connection of that gateway ended with "no session was made in 20s".

**Cause.** From 70% of the reserve a gateway was let in only if it held the oldest part of the log. A position on kept records counted as that, but a hold on them did not, and the seed's disk stood at 143%. Three more readers were shut out in the same way:

- a gateway that opens its first position over kept records that nobody holds;
- a consumer of kept records that must connect first, once others have used the consumers' shared allowance;
- a gateway whose held records follow a few that nobody reads. The keeper makes way for a position that is refused, and was not told of a hold.

**Fix.** A hold, and a position that is about to be opened, are rated as a position just before their oldest record. If that record is kept, or lies in the oldest part of the log, the reader may take a turn where it would be refused. Otherwise the keeper makes way for it.

| option | why or why not |
|---|---|
| Admit every such reader, as the one that holds the log is | A fleet may have a kept command each, and reading it may free nothing. The first 50 of 400 gateways took the disk from 72% of its reserve to 85%. |
| Charge each command to a shared allowance | Not built. A fleet would spend it all on CONNECTs, and none would reach its commit. |
| **Charge each reader's whole allowance to a shared one, once** | A reader that begins can finish, and one that reconnects without end takes no other's turn. Of 400 gateways, 16 were served, for 5% of the reserve. |

**Limit.** Turns go to whoever asks first, since the primary does not know how many bytes each reader would free. A budget of 4 GiB has about 8,000 at once, and 1,000 more after each pause.

**Second fix.** So a broadcast to more gateways than that, which had yet to subscribe, needed an operator. While gateways' records hold the log, one that catches up now passes its turn on: all of it while the file systems have room, and otherwise what it has not spent. In `TestAFleetThatHasYetToSubscribeDrainsAFullDisk` 750 gateways then free the disk, where 625 of 900 were still shut out after 20 s. Their steps may take the log past its budget until it is trimmed.

**Still open.** If reading frees nothing, because a topic without readers holds the log, the turns are all there is. In `TestAFleetGetsIntoAFullDiskThatATopicWithoutReadersHolds`, 900 gateways need several hundred bytes each, and 28% of the reserve is left: about 130 bytes each.
So no rule of admission gets them in within the budget. [Setting that room aside](../setting-aside-readers-steps.md#not-for-a-fleets-first-steps) was not built.

**Test.** `TestAnMQTTGatewayWhoseHeldRecordsAreKeptFreesAFullDisk` in the simulator, `internal/replica/backlog_test.go`, and two planted bugs. With the fix applied to `77a20f4f`, the seed runs alike until the gateway is let in, and passes.

**Cost.** No format change. On a full disk, each command with which a consumer begins looks at all consumers' positions.
