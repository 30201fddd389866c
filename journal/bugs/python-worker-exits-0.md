# On Python 3.13 a worker whose writes failed exited 0

- **Found by:** an independent tester (a model).
- **How it showed:** The failure was printed, but the worker's exit code was 0.
- **Cause:** The hook raised `SystemExit`, which these versions swallow.
- **Fix:** Programs and workers share one hook. After a loss it makes the last flush fail and wraps `os._exit`, so whichever way the process ends its status is 120. Calling `os._exit` in the hook would have cut off other hooks and threads. CI runs the client's tests on 3.11 and 3.13.
- **Test:** `test_a_worker_of_multiprocessing` in `clients/python/tests/test_process.py`, which now requires the status 120.
- **Cost:** None.
