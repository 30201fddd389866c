# `credential list` called a certificate valid that the edges refused

- **Found by:** an independent test, by a model.
- **How it showed:** A name was revoked in format 7, and then issued again by the program of 0.6.0. The edges refused that certificate, as they should, and the list said `valid`.
- **Cause:** The list compared dates only. It did not ask for the revocation that covers a name's certificates from earlier versions.
- **Fix:** It asks for that too, for the revoked names that have a later certificate.
- **Test:** `TestTheListAgreesWithTheEdgesOnACertificateThatAReleaseIssuedAgain` in `test`.
