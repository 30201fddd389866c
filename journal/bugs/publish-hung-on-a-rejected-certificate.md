# `publish --outbox` never ended if its certificate was refused

**Found by** an independent tester (a model).

**How it showed.** With another cluster's certificate and `--timeout 8s`, it still ran after 45 s. With a quiet input, lines found in the outbox did not count for the timeout either.

**Cause.** A rejection only stopped the reading, and hid the timeout, while a client with an outbox goes on trying. Only this run's lines counted as waiting.

**Fix.** A rejection ends the run, and the outbox's lines count.

**Test.** `TestPublishWithAnOutboxEndsWhenItCannotSend`.

**Cost.** None.
