# `authority retire` took one copy of a credential for another

- **Found by:** an independent test, by a model.
- **How it showed:** It shut out a Go client that had connected seconds before, if a cloned host had connected since with its renewal. It did the same if the other copy was issued anew or renewed by EST, or if `signed.db` was lost.
- **Cause:** Each new handshake of a holder explained all its earlier ones. A handshake that named its copy was taken for the first mover's, unless that had confirmed a renewal.
- **Fix:** A handshake that names its copy is explained only by that holder's first move. `retire` refuses while the signer's record lacks a part of the rotation's last day.
- **Tests:** `TestRetireWaitsForACloneThatConnectsAfterTheOtherHasRenewed`, `TestRetireWaitsForAGoClientsCopyHoweverTheOtherMoves`, `TestRetireWaitsForACopyWhoseSightingWasLost`.
- **Cost:** `retire` waits a day for a file that was issued anew under another path, and for a program that connects before it has read another's renewal of its file.
- **Still open:** A clone that last connected before the other renewed leaves the same traces as one host that connects and then renews. `TestRetireWaitsForACloneThatConnectsAgainAfterTheOtherRenewed` is expected to fail.
