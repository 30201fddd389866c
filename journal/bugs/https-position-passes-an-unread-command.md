# An HTTPS gateway's unread command was called delivered

- **Found by:** reading the code, by a model.
- **How it showed:** A response with a fleet command was lost. The gateway then raised its position past that command, by a number from `/v1/last`, a write or another prefix's cursor, without `skipped=`.
- **Cause:** The cluster knew only that an edge was permitted to send the payload, and that the position had passed it.
- **Fix for `/v1/last`:** In format 6 it tells the log which numbers it passes over before it answers a gateway, as a read with `since` does. That covers `consume --last` too.
- **Fix for other numbers:** In format 6 the log knows which commands went only into HTTPS responses, and the numbers of the lines that followed them. Such a command is `delivered` only if the gateway raises its position to one of those numbers or the command's own, or has first read on from one. After that any number counts, since the header of an empty response can give any.
- **Rejected:** Remembering only where a response ended would make every gateway that confirms by `Harrowgate-Through` `may_have_had`. Logging where each read begins would make idle polls write to the disks, so the edge first asks the primary outside the log.
- **Cost:** A gateway's HTTPS read makes one more round trip to the primary. A response with lines after a command waits for one more commit, and so does the first read after a command that is unconfirmed. Each such command takes about 50 bytes of a replica's memory, and 16 more for each later line, which a checkpoint has too. `/v1/last` makes up to 16 more requests, and one for each command. A command that the gateway did read, and had yet to confirm, is `may_have_had` if that call passes over it.
- **Tests:** `TestACommandThatTheNewestRecordsPassOverIsNotDelivered`, `TestAnHTTPSPositionProvesNoDeliveryByANumberThatNoReadOfTheCommandGave` and `TestEveryDocumentedConfirmationOverHTTPSProvesDelivery`.

## What no server can fix

A raise is the gateway's statement that its program has had every command up to that number. These two runs send the cluster the same bytes:

1. The gateway reads its commands, gets the one at commit N, and sends `commit=N`. It must be `delivered`: gateways in the field confirm in just this way.
2. The gateway's kernel acknowledges the same response, but its program has timed out. The program learns N from outside the cluster, and sends `commit=N`.

Only a secret in each response, which the raise repeats, would tell them apart. No deployed gateway sends one, so none would ever be `delivered`. So this is a condition of the guarantees. `TestAnHTTPSGatewayThatNamesACommandAsSkippedIsNotTakenToHaveIt` shows the remedy.

**Checked independently, by a model:** The argument holds where the number is one that the lost response gave too.

## Long responses

Format 6 kept 16 ranges for a command, and widened the last, so a number between the later lines proved delivery. Format 7 keeps only lines: the 63 after the command, and the response's last. That takes up to 1 KiB for a command. A gateway that first confirms some other line gets `may_have_had`, which is true. See `TestOnlyTheLinesOfALongResponseProveDelivery`.

Ending a response 16 lines after a command was rejected. A program that calls once would get only part of its backlog, and `/v1/last` cannot end early.
