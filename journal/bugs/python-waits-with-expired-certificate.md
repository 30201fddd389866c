# Python's writes waited for ever once the certificate had ended

- **Found by:** an independent tester (a model).
- **How it showed:** Every edge refused the client, and a write still waited after 40 s.
- **Cause:** Refusals were counted only until the first greeting.
- **Fix:** They are counted since the last one.
- **Test:** `test_a_certificate_that_ends_meanwhile_fails_the_writes` in `clients/python/tests/test_slow.py`.
- **Cost:** Writes that were in flight then end as may have run.
