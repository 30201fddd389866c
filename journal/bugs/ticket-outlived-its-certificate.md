# A saved ticket wrote under another certificate's name

**Found by** an independent tester (a model).

**How it showed.** A client had a `UDPTransport` and no `Config.Credential`. After its topics were widened, a write was still refused. With another name's certificate, its record was stored as the old name's.

**Cause.** The outbox's owner and the ticket's certificate were checked only against `Config.Credential`.

**Fix.** They are checked against the transport's own certificate, and failing that against the `Credential`. With neither, a saved ticket is not used.

**Test.** `TestAnOutboxAndItsTicketGoByTheTransportsCertificate`.

**Cost.** A client whose transport hides its certificate, and that has no `Credential`, makes a handshake at each start. It still cannot tell whose outbox it has.
