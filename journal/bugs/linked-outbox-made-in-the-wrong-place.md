# An outbox that was a link to a new file was made in the link's place

**Found by** an independent tester (a model).

**How it showed.** The link was in RAM and pointed to the flash. After a reboot `--resume` stored every line again, and exited with 0.

**Cause.** Resolving a link fails if its target does not exist. That was ignored, and the new file was renamed over the link.

**Fix.** Links are followed one by one. If the target's folder is missing, opening fails. `F.failed` is kept beside the target too.

**Test.** `TestAnOutboxIsMadeAtTheTargetOfALink`.

**Cost.** None.
