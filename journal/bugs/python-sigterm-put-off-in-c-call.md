# Open: the Python client can put SIGTERM off until a C call returns

- **Found by:** an independent tester (a model).
- **How it showed:** A program with a `Client` outlived SIGTERM while its main thread was in a C call that keeps the GIL. So did one that blocked in a C call after it had saved and restored the client's handler.
- **Cause:** The client replaces the default action, to finish its writes. Its listening thread needs the GIL, and hears through `faulthandler`, which `signal.signal` displaces and does not put back.
- **Fix:** None was kept. A handler that needs no GIL takes compiled code, and even that could not finish the writes, since the client's thread needs the GIL.
- **Test:** `test_a_signal_during_a_call_that_keeps_the_gil` and `test_a_signal_during_a_blocked_call_after_the_handler_was_restored` in `clients/python/tests/test_process.py`, which are expected to fail.
- **Cost:** The process ends only when the call returns, or at SIGKILL, which drops unfinished writes.

## What was tried

Each design ran as a prototype on Python 3.11, in a program that got SIGTERM during an endless call.

| design | a call that keeps the GIL | a blocked call, after the handler was restored | why it was dropped |
|---|---|---|---|
| The default action while no write is unfinished | ends at once | hangs | The session is not given back. On a real cluster, the restarted program's first write took 5 s in place of 0.01 s. |
| The C library's `alarm` as the handler | ends after 15 s, by SIGALRM | hangs | The delay is the signal's number, and it takes over the program's own alarm. |
| A child process that hears from `faulthandler`, and sends SIGKILL | ends after 5 s | hangs | Every program would have a child that it did not start, to do what its supervisor does. |
| `signal.set_wakeup_fd` in place of `faulthandler` | hangs | ends at once | A program has only one such descriptor. After `asyncio` had used it, a blocked call hung, where today it ends. |

Left to try: the default action only while no client has a session, which would help a program that has paused, and the wake-up descriptor beside `faulthandler`.
