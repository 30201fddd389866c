# A silent name server stopped the Python client

- **Found by:** an independent tester (a model).
- **How it showed:** For 10 s it tried no other edge, and no deadline ended a write.
- **Cause:** The client's only thread looked names up.
- **Fix:** Each lookup has a thread, which the dial awaits like a socket.
- **Test:** `test_a_silent_name_server_holds_up_no_deadline` in `clients/python/tests/test_slow.py`.
- **Cost:** A short-lived thread for each dial by name.
