# A voucher outlived its writer's id

**Found by** the simulator: `-focus fences,any -replay 930858` at `7962dddf`.

**How it showed.** After a reboot, a write went without asking first. It never ran, and was reported as unknown. The wall clocks that had just been set back had no part in it.

**Cause.** A voucher belongs to a writer's id, which the Go client keeps only in its saved nonces. This gateway's first session had ended before any answer reached it. `stale` then brought a voucher, and the state forgot the nonce. After the reboot the client drew a new id, and relied on the old id's voucher.

**Fix.** A voucher is restored only beside a state that names its writer. That also covers outboxes that were saved before. A resting core of a drill had the same mistake. The C library saves the id itself, and the Python client saves neither.

**Test.** `TestAVoucherIsNotUsedUnderAnotherWritersID`.

**Cost.** One more round trip for that write.
