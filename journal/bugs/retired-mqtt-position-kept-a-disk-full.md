# An MQTT position that was retired while in use kept a disk full

- **Found by:** the simulator, at seed 296 with `-focus mqtt,salvage`.
- **How it showed:** All writes stopped, though a gateway had acknowledged its records under `a/#`.
- **Cause:** The sweep had retired that position, since `a/1` was ahead on its own topic. The old filter `a/0` then held the log. Only an advance of `a/#` could displace it, and the full disk refused that, since `a/#` did not hold the log.
- **Fix:** The advance of a retired position counts as freeing space, if it covers the topic for which a hold or its own gateway keeps the log.
- **Test:** `TestAFullDiskLetsARetiredPositionAdvanceIfAFilterThatWasGivenUpHoldsTheLog` in `internal/replica/broker`.
