# Replacing a stolen replica left the ticket keys that it had

**Found by** a review of the design, as a known limit.

**How it showed.** Datagram tickets from before `replace` still worked, so whoever had the machine's memory could make tickets for any name.

**Cause.** Only the revocation of an edge began a new epoch of keys.

**Fix.** In format 4 so does that of a replica of the first group, which alone holds keys. An edge sends no keys to a revoked replica and takes no addresses from one, even if that stays silent so as to keep its link. A planned `move` keeps the keys.

**Test.** `TestReplacingAReplicaEndsTheTicketKeysThatItHad` in `test`.

**Cost.** A rule of format 4. After `replace`, each gateway that uses datagrams makes one handshake.
