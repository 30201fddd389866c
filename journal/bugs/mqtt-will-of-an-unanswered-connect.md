# The will of a client that left before its CONNACK was never stored

- **Found by:** the simulator, seed 760044690 at `44b6f031`.
- **How it showed:** A client gave up on its CONNECT during an outage. The edge's report of that end was logged before the CONNECT, so the cluster took the client for connected as long as the edge renewed its lease.
- **Cause:** The door reports the end again after a late answer, but the edge's core gave no answer to a closed connection.
- **Fix:** The core passes on an answer that grants such a CONNECT.
- **Test:** `TestTheMQTTDoorLearnsOfASessionThatWasGrantedAfterItsConnectionClosed` in `internal/edge`. It has not been shown on real processes.
