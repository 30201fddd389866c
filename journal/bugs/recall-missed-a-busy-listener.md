# The recall after a crash could miss a busy listener

- **Found by:** reading the code, by a model.
- **How it showed:** Only in tests of the cores. A listener by UDP could be waiting on a registration that its edge had yet to save, and could no longer open the dismissal of the one that was saved.
- **Cause:** A Go listener keeps two registrations, and two quiet ones in a row displaced the saved one. And a wake-up released the answer that waited for the save, so a listener that lost the wake-up stopped asking.
- **Fix:** The Go listener makes no two quiet registrations within the 0.5 s that an edge allows its disk. The C library makes none. The edge holds a wake-up back with the answer.
- **Tests:** `TestAListenerMakesNoTwoQuietRegistrationsBeforeTheFirstIsSaved`, `TestAHeldAnswerAndItsWakeUpWaitForTheSave`.
- **Cost:** A command that comes just after a registration by UDP waits for its save: up to 50 ms, or 0.5 s on a slow disk. Commands that are under 0.5 s apart take up to three more replies for every two.
