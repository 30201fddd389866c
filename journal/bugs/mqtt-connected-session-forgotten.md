# Busy clients kept a connected publisher from finishing its messages

- **Found by:** the simulator.
- **How it showed:** Beyond the limit on receipts, a publisher at QoS 1 was disconnected again and again.
- **Cause:** Its session held nothing, so each command of another session made the table forget it.
- **Fix:** From format 6 on, that limit forgets no session that is connected.
- **Test:** `TestAConnectedMQTTSessionOutlastsTheLimitOnReceipts` in `internal/replica/broker`.
