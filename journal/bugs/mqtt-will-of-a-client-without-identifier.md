# A connected device's retained status said offline

- **Found by:** a model that tested with stock clients.
- **How it showed:** Paho with its defaults reconnected after its edge was killed, and published `online`. Its old will was stored afterwards.
- **Cause:** It gives no client identifier, so each connection is assigned another. Only a CONNECT with the same identifier dropped a will.
- **Fix:** Among a credential's clients without identifiers, an equal will stands for the same client. A connection that its own edge sees fail while the later one is open still has its will stored, as on other servers.
- **Test:** `TestAClientWithoutAnIdentifierIsKnownByItsWill` in `internal/replica/presence`.
