# Partly open: an HTTPS gateway's unread command was called delivered

- **Found by:** reading the code, by a model.
- **How it showed:** A response with a fleet command was lost. The gateway then raised its position past that command, by a number from `/v1/last` or one of its own, without `skipped=`.
- **Cause:** The cluster knows that an edge was permitted to send the payload and that the position has passed it. A bare number does not say which response it came from.
- **Fix:** In format 6, `/v1/last` tells the log which numbers it passes over before it answers a gateway, as a read with `since` does. That covers `consume --last` too.
- **Cost:** Such a call makes up to 16 more requests to the primary. A command that the gateway did read, and had yet to confirm, is `may_have_had` if the call passes over it.
- **Tests:** `TestACommandThatTheNewestRecordsPassOverIsNotDelivered`. `TestACommandThatAnHTTPSPositionPassesUnreadIsNotDelivered` is expected to fail.

## What no server can fix

A raise is the gateway's statement that its program has had every command up to that number. These two runs send the cluster the same bytes:

1. The gateway reads its commands, gets the one at commit N, and sends `commit=N`. It must be `delivered`: gateways in the field confirm in just this way.
2. The gateway's kernel acknowledges the same response, but its program has timed out. The program learns N from outside the cluster, and sends `commit=N`.

Only a secret in each response, which the raise repeats, would tell them apart. No deployed gateway sends one, so none would ever be `delivered`.

**Checked independently, by a model:** The argument holds where the number is one that the lost response gave too. It does not cover any other, such as a write's commit or another prefix's cursor. Left to try: remember where each response with a command ended, and call a command `may_have_had` if the raise that passes it is to a number that no read of those commands gave.
