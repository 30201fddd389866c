# `authority retire` overlooked gateways that send datagrams

- **Found by:** an independent test, by a model.
- **How it showed:** A Go gateway wrote twice a second throughout a rotation, with a copied credential or one that the register lacked. `retire` succeeded, and the gateway was shut out at its next start.
- **Cause:** Edges listed only handshakes and connections. A ticket needs neither for five days, and does not name its authority.
- **Fix:** In a rotation, tickets get a stamp in four spare bits. An edge takes a ticket for dead unless that stamp is the new authority's or this half day's, so the gateway makes a handshake. If the edge has no room for that, it serves the ticket and has `retire` refuse.
- **Rejected:** Ending all tickets at `rotate` would start a whole fleet's handshakes at once, and those count only for a day. Listing the senders would count every gateway that has renewed and kept its ticket.
- **Tests:** `TestRetireWaitsForAGatewayThatSendsOnlyDatagrams`, `TestARollCallAsksOldTicketsEachRoundAtABoundedRate`.
- **Cost:** In a rotation, two handshakes a day for each gateway that has yet to renew.
- **Second fix:** One rotation in 16 had the same stamp as the one before. `rotate` now draws authorities until it has one whose stamp differs: `TestNoRotationHasTheStampOfTheOneBefore`.
- **Third fix:** `install` cannot draw again, since the stamp comes from the certificate that the utility has signed. One such rotation in 16 repeats the stamp of an `install` before it, and so does not ask the holders of that one's tickets. The folder now notes each rotation's stamp and end, and `retire` refuses until those tickets have ended: `TestRetireDoubtsJustTheRotationsThatRepeatARecentStamp`. That is five days at most, and clients have seven to renew by default. A rotation that 0.7.0 ended has no such note.
