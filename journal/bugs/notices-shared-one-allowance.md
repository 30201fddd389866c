# On a full disk, all gateways shared one allowance for notices

- **Found by:** a model that read the code.
- **How it showed:** In a unit test. Once 30% of the reserve was used, one gateway that reread a notice made the primary refuse every other gateway's. A fleet that read the notices of a cancelled command would have stalled in the same way.
- **Cause:** A hand-over that changes no fate is charged to its sender's allowance. The edge sends it without a name, so the whole cluster had 64 KiB.
- **Fix:** Its cost is divided among the gateways that it lists, and it is logged if any of them has some allowance left. In the last fifth of a file system's reserve the shared allowance still holds.
- **Options:** Logging all of them would have let one looping gateway use the room that is kept for priority writes.
- **Test:** `TestOnAFullDiskEachGatewayHasItsOwnAllowanceForNotices`, which failed without the fix.
