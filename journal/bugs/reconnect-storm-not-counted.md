# No test counted dials on real processes

**Found by** a review.

**Cause.** Gateways rightly dial when the machine stalls. The test had first tried up to three clusters, and then left the count to the simulator, which has neither the real client nor the real doors.

**Fix.** It counts again, with the same limits and one try. The count ends at the first moment at which the test's own process is kept from running for 50 ms, and the test logs how long it covered. On a busy machine that may be little. The simulator's count is unconditional.

**Test.** `TestALongTimeWithoutAPrimarySetsOffNoReconnectStorm` in `test`. It is reported as skipped if a stall of the machine ends its counting early.

**Cost.** None.
