# Pages over HTTPS starved all groups but the first, and a wait ended early

**Found by** an independent test, by a model.

**How it showed.** A reader that stayed a page behind in group 0 got nothing of group 1 in 30 pages. A gateway's read with `wait` came back empty as soon as it met an expired command.

**Cause.** The groups were always served in order. A group waited only once, and an expired command ended that wait with an empty answer.

**Fix.** Each call serves the groups in a random order, and waits on until it has a line to send.

**Tests.** `TestABusyGroupDoesNotFillEveryPageOverHTTPS`, and `TestAnHTTPSReadWaitsOnPastAnExpiredCommand`.
