# An overloaded drill used up the machine's memory

- **Found by:** running `harrowgate drill failover` at scale 1 on one 32-core machine, by a model. That is several times what such a machine carries.
- **How it showed:** Single shards of the drill grew from 0.6 to 5.9 GiB, by up to 2 GiB in five seconds, until the machine's 125 GiB were gone. No replica or edge passed 0.7 GiB. At scale 0.12 on three cores it did not show.
- **Cause:** The emulated link started a goroutine for each request that could not be written at once, without a limit. A shard of 1,700 MiB had a heap of only 279 MiB, and 565 such goroutines still waited when its profile was taken. So the rest was most likely their stacks.
- **Fix:** A connection has one backlog, of at most 16 MiB, and one goroutine that writes it.
- **Test:** `TestAStalledSocketHoldsOneGoroutineAndBoundedRequests`.
