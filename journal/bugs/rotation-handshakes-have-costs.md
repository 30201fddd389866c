# Open: the handshakes of a rotation delay `retire`, and a listener's first command

- **Found by:** an independent test, by a model. No release had it.
- **How it shows:** A gateway runs `consume --follow` and `publish` with one credential's file. After `publish` has renewed it, and the listener has restarted, `authority retire` still refuses. By the code that lasts a day. Also, with a round trip of 1.2 s, an idle listener's first command after `rotate` took 6.6 s in place of 1.8.
- **Cause:** In a rotation, edges have datagram gateways shake hands, so that [`retire` overlooks none](retire-overlooks-clients.md). The listener does so with the old certificate that it has in memory, and is taken for a copy on another host.
- **Why it is open:** The fix that causes it keeps devices from being shut out. Left to try: reread the file before each handshake.
