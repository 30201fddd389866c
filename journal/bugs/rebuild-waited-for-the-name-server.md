# No replica was rebuilt while the name server was down

- **Found by:** an independent test, by a model.
- **How it showed:** Nothing was rebuilt for the 65 s that the name server was down.
- **Cause:** Nodes keep the addresses of the names that they have dialled. A free spare had dialled no replica, and only the primary had dialled the spare.
- **Fix:** An offer of a seat has the addresses of the group's hosts, and the book of moved replicas has those of their new hosts, so peers and edges get the spare's. A node uses such a hint only for a name that it has no address for. Every replica looks the free spares up once a minute.
- **Second fix:** An independent test, by a model, gave each host its own name, and still nothing was rebuilt. A primary never dials its own host, so the offer lacked that address. The first test had hidden this by giving all replicas one name. The spare now takes the address that the offer came from.
- **Tests:** `TestAReplicaIsRebuiltWhileNoNameCanBeLookedUp`, `TestAHintServesUntilALookUpSucceeds`. In the first, only the replicas have names.
- **Cost:** One look-up a minute for each replica and spare. Where sites get different addresses for one name, a hint may not work.
