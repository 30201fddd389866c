# Open: the Python client can put SIGTERM off until a C call returns

- **Found by:** an independent tester (a model).
- **How it showed:** A program with a `Client` outlived SIGTERM while its main thread was in a C call that keeps the GIL. So did one that blocked in a C call after it had saved and restored the client's handler.
- **Cause:** The client replaces the default action, to finish its writes. Its listening thread needs the GIL, and hears through `faulthandler`, which `signal.signal` displaces and does not put back.
- **Fix:** None was built. A handler that needs no GIL takes native code, and the default action would drop queued writes. Two other designs were weighed, and not tried:
  - Keeping the default action while no write is unfinished would help only an idle program. The client's thread would have to set actions, and could overwrite a handler that the program sets at that moment.
  - The listening thread could poll, and put `faulthandler` back. That mends only the second case, has the same race, and wakes every idle program.
- **Test:** `test_a_signal_during_a_call_that_keeps_the_gil` and `test_a_signal_during_a_blocked_call_after_the_handler_was_restored` in `clients/python/tests/test_process.py`, which are expected to fail.
- **Cost:** The process ends only when the call returns, or at SIGKILL, which drops unfinished writes.
