# Ctrl-C deadlocked threads that shared a Python client

- **Found by:** an independent tester (a model).
- **How it showed:** In about one program in ten, the other threads waited for ever after the main one had caught `KeyboardInterrupt`.
- **Cause:** `threading.Condition` enters and leaves its lock in Python code, where the exception can land with the lock held.
- **Fix:** `Monitor` hands `with` the C lock's own methods, and takes the lock back if a wait is interrupted. It also accepts `timeout=math.inf`, which raised `OverflowError`.
- **Test:** `clients/python/tests/test_monitor.py` interrupts at each line in turn.
- **Cost:** None.
