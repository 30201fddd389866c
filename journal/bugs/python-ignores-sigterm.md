# A Python program with a client could ignore SIGTERM, and hang a process pool

- **Found by:** an independent tester (a model).
- **How it showed:** The signal did nothing while the main thread was in a long call into C, or when another thread took it. About one `Pool` in a hundred never ended.
- **Cause:** A Python handler runs only when the main thread next runs Python code.
- **Fix:** A thread hears of each signal through the wake-up descriptor, finishes the writes and ends the process. Signals are blocked across a fork, so a child's cannot reach the parent's descriptor. Holding the handler only while writes are unfinished would have left the same hang during those writes. No Python code can run during a C call that keeps the interpreter's lock, so the end waits for such a call.
- **Test:** `test_a_signal_that_the_main_thread_does_not_wake_for` in `clients/python/tests/test_process.py`.
- **Cost:** One idle thread and two descriptors in a process that has a client.
