# A slow name server failed the Python consumer's dial

- **Found by:** an independent tester (a model).
- **How it showed:** With look-ups of 10 s, `next(30)` timed out with "no greeting".
- **Cause:** The look-up had the 10 s of a step of the dial, and its late result was dropped.
- **Fix:** A look-up has 60 s, so that the resolver's own limit ends it.
- **Test:** `test_a_slow_look_up_is_not_part_of_a_dial` in `clients/python/tests/test_slow.py`.
- **Cost:** A consumer tries its next edge only once the resolver has given up.
