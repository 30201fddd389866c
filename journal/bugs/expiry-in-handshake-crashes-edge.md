# An edge crashed when an MQTT client's certificate ended in its handshake

- **Found by:** an independent tester (a model).
- **How it showed:** Gateways that connected in a loop across their certificates' end took the edge down with a nil pointer.
- **Cause:** `Core.Open` admitted the connection and closed it again before returning, through a door that was not yet ready to be called. The other doors got a closed connection and no refusal.
- **Fix:** `Open` refuses a certificate that has ended, and so never calls the new connection's door.
- **Test:** `TestACertificateThatHasEndedIsRefusedAndNotClosed` in `internal/edge`.
- **Cost:** None.
