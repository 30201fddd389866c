# A new start used commit numbers again, or lower ones

**Found by** two independent testers (models).

**How it showed.** All replicas were installed again from the folders that `init` had made. The blank cluster had the old id and began at number 1, so a consumer passed over 105 of 300 new records with no error.
And a second salvage of one cluster drew a lower gap than the first half of the time. Devices that ignore a number below their last then dropped every command.

**Cause.** Each kind of start had its own rule. The first skipped nothing, a salvage skipped at random, and a cold start skipped by the age of its log. That last rule also lowers the numbers, if a second restore uses a newer copy than the first.

**Fix.** One rule, in `replica/history.go`: each millisecond since 2020 has 2,048 numbers, and every start skips to those of the present one. With a clock that is behind the log it adds a random stretch, as before.
Numbers below 65,536 still serve in a new cluster, as positions before every record: named positions begin at 1, and people type such numbers.

**Tests.** `TestFirstFoldersThatStartAgainUseNewNumbers` and `TestALaterSuccessorHasHigherNumbersWhicheverCopyItBeginsFrom` in `internal/lab/sim`. Every seed now begins with a skip.

**Cost.** Commit numbers have 15 digits from the first, and take 7 or 8 bytes where the log packs them. They stay below 2^53 for over a century.
