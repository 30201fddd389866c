# A node sometimes used a gibibyte from its start

- **Found by:** two runs of `bench/swarm -meters`, in which an edge peaked at about 1,065 MiB in place of 200.
- **Cause:** To ask for huge pages under its heap, a node made a buffer of a gibibyte and dropped it. Go clears all of a new buffer if its first page has been used before. A smaller buffer was meant to take such pages first, but anything else that allocated and freed meanwhile left new ones. That this caused those two runs is inferred from their size.
- **Fix:** The buffer comes from a `strings.Builder`, which clears nothing. The smaller buffer is gone.
- **Test:** `TestAskingForHugePagesUsesNone`, in which the old code held 1,010 to 1,034 MiB in four runs of five.
