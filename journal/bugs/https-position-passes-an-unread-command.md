# Open: an HTTPS gateway's unread command can be called delivered

- **Found by:** reading the code, by a model.
- **How it shows:** A response with a fleet command is lost. The gateway then raises its position past that command, by a number from `/v1/last` or one of its own, without `skipped=`.
- **Cause:** The cluster knows that an edge was permitted to send the payload and that the position has passed it. A bare number does not say which response it came from.
- **Why it is open:** No fix has been tried.
- **Test:** `TestACommandThatAnHTTPSPositionPassesUnreadIsNotDelivered` is expected to fail.
