# A signer that reached only the edges enrolled nobody

- **Found by:** an independent test, by a model.
- **How it showed:** Behind a firewall that followed the manual, every first enrolment got 503. No release had this.
- **Cause:** The signer committed bindings at the replicas' admin port.
- **Fix:** An edge carries them to group 0. The authority signs them, since a stolen edge could otherwise give every unused name to a false device. Deciding by the folder alone was rejected, since it may be an old copy.
- **Tests:** `TestASignerThatReachesOnlyTheEdgesEnrols`.
- **Cost:** One more handshake for each batch of first enrolments. The group's answer is not signed, so a signer with an old folder relies on the edge for it.
