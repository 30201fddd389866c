# How clients learn that an edge is stolen

A test showed that a client accepts a revoked edge's certificate for up to five years. No write or read may come to depend on the signer. Only the last option here was built.

| option | verdict |
|---|---|
| Short certificates for edges, which the signer renews | Edges would stop when the signer has been down for that long. A long certificate in reserve would be stolen too. |
| Replicas sign a daily statement for each edge | A gateway whose clock is a day ahead would be shut out. |
| Replicas sign each client's nonce | It needs no clock, and would also protect a client that meets only the thief. But each handshake would wait for a replica, the Python client could check it only by running a program, and a thief could claim to be an edge of 0.5.0. |
| A client refuses every edge unless replicas have signed the list of revoked ones in the last month | It would bound a thief's time for Go and Python clients. But a client cannot tell its group's size, so it needs three signatures. A group of three with one replica down for a month would then shut out its fleet. Devices that store nothing would also make two handshakes after a power cut. |
| Replicas hold the edges' server keys, and sign each handshake | It would protect stock clients too. But a replica's folder could then pose as an edge, and the two often share a machine. |
| The authority lists revoked edges in certificates | Chosen. It needs the authority's key only at the revocation, and no clock. It does not reach a client that meets no honest edge. |

The list is in the fragment of the certificate's URI. In the query, the Python client of 0.5.0 would take it for a change of rights, and refuse its own renewal.

For EST, the old authority could have signed the new one's certificate. But authorities allow no intermediate below them, so a device that kept that certificate might build an invalid chain through it. A signed list needs one call of `openssl cms`, and leaves `cacerts` as it was.
