# Seeds of the simulator that still fail

With a site's fault forced on every seed, one run in 3,273 had no commit for 3.9 s. [Its primary had just been starved of processor time](../paths-between-replicas.md#when-the-fault-moves), so ordinary seeds may meet that too.
