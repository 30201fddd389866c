# A Python `with` block dropped writes in silence

- **Found by:** an independent tester (a model).
- **How it showed:** A cancelled asyncio task, or a caught Ctrl-C, left the block while the edges were silent. None of 50 writes was stored, and the program exited 0 with nothing printed.
- **Cause:** The block waited 2 s, and put its report in a note on the exception, which such programs never print.
- **Fix:** It waits 30 s, as `close` does. Failures are printed at once and make the exit status 120. Only a `WriteError`, which already tells the program that writes fail, keeps the short wait and the note.
- **Test:** `test_a_block_that_is_left_by_an_exception_which_nobody_prints` in `clients/python/tests/test_process.py`.
- **Cost:** Leaving a block by an exception can take 30 s in an outage. A second Ctrl-C ends the wait.
