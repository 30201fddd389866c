# `authority retire` overlooked some clients

- **Found by:** an independent test, by a model.
- **How it showed:** `retire` shut out a credential that another copy of the folder had issued. It also shut out a copy of a renewed credential that had kept its connection, had connected while the signer was down, or whose sighting was lost. An earlier fix made it refuse for a day after all copies had renewed.
- **Cause:** It went by its own register and the signer's cache, and guessed from the times of handshakes whether a credential had a second holder.
- **Fix:** `retire` asks the edges for their open connections and recent handshakes, and the directory for the last grant of each copy of the register. The signer keeps a rotation's handshakes in `signed.db`. The Go and Python clients say in each hello which copy they hold, and confirm a renewal under that name.
- **Rejected:** Closing the connections from before a rotation would publish MQTT wills. Telling copies apart by address fails behind a NAT or a load balancer.
- **Still open:** A copy that makes no connection leaves the same traces as one that does not exist. A handshake is also forgotten if its edge restarts before any signer has run. Two stock clients of which one renews look like one that connects and then renews, so `retire` waits a day for those.
- **Tests:** `test/retire_test.go`. There `TestRetireWaitsForACopyThatHasNeverConnected` is expected to fail.
- **Cost:** 25 bytes in each hello, and about 100 for each connection at an edge.

**Checked independently, by a model:** The argument holds for a copy that has never connected, and for stock clients' copies. It does not hold for a copy that has connected and was then forgotten, after a day or at an edge's restart.
Left to try: edges keep handshakes on disk until a signer has them, and the signer keeps each Go or Python copy's name until that copy renews or its certificate ends. A copy that is gone for good then needs `--force`.
