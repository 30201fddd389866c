# After a fork, SIGTERM dropped a thread's writes

- **Found by:** an independent tester (a model).
- **How it showed:** A child that published from a thread ended at once, with 50 writes queued and nothing printed.
- **Cause:** The child got the default action back, and Python lets only the main thread install a handler.
- **Fix:** The child only puts the handler aside, through `PyOS_setsig`, and any thread that uses a client puts it back. Keeping it in every child would have changed how children with no client end.
- **Test:** `test_a_signal_to_a_child_that_publishes_from_a_thread` in `clients/python/tests/test_process.py`.
- **Cost:** The client imports `ctypes`.
