# A device could cancel anybody's command in advance, and fill the table of commands

**Found by** an independent test, by a model.

**How it showed.** A meter with the right to `commands/{name}/ack/` cancelled the id that the control room used next, whose send then failed. Sixteen such meters cancelled 65,536 made-up ids in a minute, after which no command could be sent.

**Cause.** An unknown id was remembered as a cancelled command, without its canceller's rights. It bound every sender, and took a command's room. Commands that a device sent itself had no limit either.

**Fix.** From format 6 on, such cancellations have their own table, with the maker's rights and a limit for each maker. A sender with narrow rights gets only a share of the table of commands.
A share that only halves what remains was rejected, since 16 credentials would use it up. A device could also send a real command under the next id. So a command now takes its id only for the topics that its sender has the right to. An id for each sender was rejected, since two control rooms must still conflict.

**Tests.** `TestADeviceCannotCancelTheControlRoomsCommandInAdvance`, `TestADeviceCannotTakeTheControlRoomsNextID`, and `internal/replica/fates/shares_test.go`.

**Cost.** Once the table is half full, each part from a sender with narrow rights costs a pass over all commands.
