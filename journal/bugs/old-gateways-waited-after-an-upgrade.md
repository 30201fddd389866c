# Gateways of 0.2.0 waited 10 to 43 s after an upgrade

**Found by** a test of version 0.5.0, by a model.

**Likely cause.** A client of 0.2.0 that has a ticket, and that an edge refuses after the handshake, dials again after 7.5 to 45 s. It counts on its datagrams to be answered sooner.

**Not reproduced.** Six processes of that version's `publish` wrote through nine upgrades with a stop. The nodes were down for up to 25 s, the edges started up to 25 s before the replicas, and one run had no UDP.
Every gateway wrote within 4 s of the cluster being ready. Nothing was changed. If it recurs, an edge could keep such a connection waiting without a `Wait` frame.
