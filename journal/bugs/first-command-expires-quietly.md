# A new device ran its second command after the first had expired

- **Found by:** an independent tester (a model).
- **How it showed:** An age limit took step 1 before the device first connected. `consume` printed step 2 and a notice, and exited 0.
- **Cause:** A new position was excused all earlier losses, though a gateway is a reader of its prefix from when it is issued.
- **Fix:** A hold has the commit number at which it began. If a later record is gone, the gateway's first position starts before it, with no waiver for it.
- **Test:** `TestANewGatewayIsStoppedByTheLossOfACommandThatWasHeldForIt` in `internal/replica/broker`.
- **Cost:** Format 4, and a number for each follower in the checkpoint. A deletion of a wider prefix leaves no trace of whose records it took once the log has moved on. That does not count, or every tidying would stop all devices that are still in their boxes.

**Since format 5.** A reader's cursor says which losses it has accepted. That replaces waivers and bookmarks, and waivers remain only for applying older logs. See [one cursor](../one-cursor.md).
