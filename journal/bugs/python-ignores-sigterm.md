# A Python program with a client could ignore SIGTERM, and hang a process pool

- **Found by:** an independent tester (a model).
- **How it showed:** The signal did nothing while the main thread was in a long call into C, or when another thread took it. About one `Pool` in a hundred never ended.
- **Cause:** A Python handler runs only when the main thread next runs Python code.
- **Fix:** A thread hears of each signal through a pipe that `faulthandler` writes to, finishes the writes and ends the process. Signals are blocked across a fork, so a child's cannot reach the parent's pipe. Holding the handler only while writes are unfinished would have left the same hang during those writes. No Python code can run during a C call that keeps the interpreter's lock, so the end waits for such a call.
- **What the first fix broke:** It used `signal.set_wakeup_fd`, which also tells of signals that the program handles. An independent tester (a model) showed that a handler which put ours back got its program killed, and that asyncio took the descriptor away. With `faulthandler` the pool hung once more, after 21 pools. We infer that the signal reached a listening thread that was still starting. Those now start with the signals blocked, and three runs of 90 s did not hang.
- **Test:** `test_a_signal_that_the_program_has_handled_does_not_end_it`, `test_a_signal_is_heard_after_an_event_loop_has_had_handlers` and `test_a_signal_that_the_main_thread_does_not_wake_for` in `clients/python/tests/test_process.py`.
- **Cost:** Two idle threads and four descriptors in a process that has a client.
