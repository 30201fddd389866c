# The promise check took a late datagram for the reply to another

**Found by** `promisecheck`, once, on a loaded machine. The fault is the check's own.

**How it showed.** A datagram's reply had "the wrong size or echo". That run's record was not kept, so the cause below is inferred.

**Cause.** Each request has a socket of its own, which is closed after 40 ms or 1 s. A later socket could get the same port, and with it a late reply to the earlier one. Of 2,000 sockets in a row, some share a port.

**Fix.** Each socket has a loopback address of its own, where the edge is on the same Linux machine. The rule is unchanged: any datagram that reaches a socket must echo its request.

**Test.** `TestNoSocketHasTheAddressOfAnEarlierOne` in `internal/lab/promisecheck/raw`.

**Cost.** None. A recording of edges on other machines can still meet a reused port.
