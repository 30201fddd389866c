# The handshakes of a rotation delayed `retire`, and a listener's first command

- **Found by:** an independent test, by a model. No release had it.
- **How it shows:** A gateway runs `consume --follow` and `publish` with one credential's file. After `publish` has renewed it, and the listener has restarted, `authority retire` still refuses. By the code that lasts a day. Also, with a round trip of 1.2 s, an idle listener's first command after `rotate` took 6.6 s in place of 1.8.
- **Cause:** In a rotation, edges have datagram gateways shake hands, so that [`retire` overlooks none](retire-overlooks-clients.md). The listener does so with the old certificate that it has in memory, and is taken for a copy on another host.
- **Fix:** The Go and Python clients reread their file before each handshake. An edge serves a `Collect` without asking for a handshake if commands may wait. The gateway's next request is asked for one.
- **Rejected:** Sending both the answer and the hint. The listener leaves datagrams as soon as it has the hint, and drops the answer.
- **Tests:** `TestRetireDoesNotWaitForASecondProgramWithTheSameFile`, its namesake in Python, and `TestARotationDelaysNoCommandThatWaitsForAGatewayOnDatagrams`.
- **Cost:** One small file is read for each handshake. A command that comes during the handshake waits for it, as at any renewal of a ticket.
