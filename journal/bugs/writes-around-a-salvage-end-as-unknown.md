# A limit: writes that never ran end as unknown around a salvage

- **Found by:** reading the documents, by a model.
- **How it shows:** A gateway's first write of the outage before a salvage, restore or promotion is reported as unknown, though the old cluster had already stopped.
- **Cause:** A lost request and a lost answer look alike, and the lost log may have had the write.
- **Why it is open:** Take two runs with the same surviving disk. In one, the old cluster stops just before the write arrives. In the other it commits the write on replicas that are then lost, a consumer acts on it, and it stops before the answer leaves. The gateway and the successor see the same in both. Sending the write again runs it twice in the second, and "did not run" is false there.
- **The fix that was rejected:** An operator could say by when the old cluster had stopped, and a gateway could send again what it first sent later than that. The gateway can only say how long ago it sent the write, by its own clock. In one run it sent it a minute ago, in the outage. In another it sent it an hour ago, before the stop, and its machine was then paused for 59 minutes with its clocks. Both say "a minute", and the second write has run. Its wall clock may be wrong by any amount, so that decides nothing either.
- **Test:** `TestAWriteThatWasSentInTheOutageBeforeASalvageIsUnknownAndCanBePublishedAgain`. `TestWritesFromBeforeARestoreEndAsUnknown` requires the same answer for a write that did run.

**Checked independently, by a model:** The argument holds for a write that has left the gateway, and so does the reason against going by clocks. But sending it was a choice.
Left to try: after a pause, a client asks first, and sends the write only once the primary has answered. A sleeping gateway's first write of the outage would then never leave it. That costs the round trip that vouchers save, and does not help a gateway that was writing as the cluster stopped.

It has not been built. Every sleeping gateway would pay that round trip on every write, to spare one true "unknown" at each disaster. It would also do nothing for an HTTPS device, which is what the test uses.

**A test that meets this limit.** `TestAGatewayWritesAtOnceAndLosesNothingToAnEarlierSalvageOfItsGroup` failed once, at a load average of 290 on 32 cores, with "may have run".
A gateway that repeats its datagram before the first answer cannot prove that the old cluster took neither copy, as the table in the reference on vouchers says. Pausing the edge for 0.9 s gives the same failure in 0.6.0, in two runs of two. The test is unchanged.
