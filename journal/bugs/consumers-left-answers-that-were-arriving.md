# Consumers hung up on answers that were arriving

- **Found by:** an independent tester (a model).
- **How it showed:** A Go listener never got 220 kB at 1,000 bytes a second. Python got nothing at 2,400 bytes a second, at a round trip of 3.6 s, or when it polled with `next(timeout=1)` at 400 ms.
- **Cause:** The limits were for a whole answer, TLS record or dial. Python also closed its connection whenever the caller's time ended.
- **Fix:** Both count silence on the socket, beneath TLS. Python's patience doubles as Go's does, and it keeps a dial or a request for the next call. An answer that lay unread meanwhile does not say `caught_up`.
- **Test:** `TestAConsumerStaysWhileItsAnswerIsArriving`; `test_a_dial_and_a_fetch_outlast_short_calls` and `test_bytes_of_a_tls_record_are_no_silence` in `clients/python/tests/test_slow.py`.
- **The C library** repeated its fetch while the answer was arriving, and so got a large command several times. It now waits while a frame makes progress: `a_command_that_is_slow_to_arrive_is_fetched_once`.
- **Cost:** Python leaves a frozen edge after 5 s, or 10 s in a dial, even if its calls are shorter. A Go `Transport` that wraps the `Receiver` has only the doubling.
