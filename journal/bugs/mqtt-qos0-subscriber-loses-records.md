# At QoS 0 a position passed records that never arrived

**Found by** two independent testers (models).

**How it showed.** A gateway that subscribed at QoS 0, as stock clients do by default, lost the commands sent while its link was dead. A consumer that stalled lost hundreds of records.

**Cause.** The position moved once a record was queued for the socket.

**Fix.** A subscription that has a position is granted and delivered at QoS 1. Nothing else shows that a record arrived: TCP's acknowledgement may be a proxy's, a ping may cross the record, and a busy client sends no pings. Refusing QoS 0 would have shut out stock clients, which all acknowledge by themselves.

**Test.** `TestAPositionWaitsForAPubackThoughQoS0WasAskedFor` in `internal/edge/mqttconn`.

**Cost.** It departs from the standard, which lets a server only lower the QoS. A record may come twice after a reconnection, at most 256 are in flight, and a client that never sends PUBACK gets no more than those.
