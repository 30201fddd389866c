# What the disks of a restore cannot show

**Found by** reading the code, and by two independent testers (models). These are **open**.

**A QoS 2 message is acknowledged and not stored.** The copies hold a packet id that awaits its release. In the lost history the client released it, and used the id again for the same text, which it now repeats with DUP.
The disks, and every byte that the client sends, are then the same as after a power cut that lost the PUBREC. There the message must not be stored again. Forgetting such ids at each cold start would double messages after ordinary power cuts, which are far more common.
Only the operator knows the difference. `salvage` of the snapshot says it, and forgets the ids.

**Copies from a failover, from before format 3, or started with slow clocks** share numbers with the lost history, so a reader can skip records. For the first kind, every change of view would have to skip numbers, which would soon fill the list of 1,024 skips. `salvage` covers the last two, and the first if the survivor was the primary.

**After two restores, the second from a newer copy, the resume point is too high.** A reader that keeps its own position brings a number from the first restore's history. The cluster answers with the end of the newer copy, of which that reader has not seen the last part.
A lost history that continued from the newer copy, and had a power cut at the time of the first restore, gives the very same number, and there that answer is right. A bare number cannot say where its history branched.
The only safe answer to both is to read everything again, which would double records after any single restore whose lost stretch had a power cut. Named consumers are not affected.
A [second salvage](second-salvage-skipped-records.md) is told of the first by the operator's folder. It still has this fault if it is made from a copy of that folder that is older than the first, or follows a restore, or if its disk is from before format 4, where it only prints the right number.

`test/restore_limits_test.go` shows the first and the last, marked as expected to fail.
