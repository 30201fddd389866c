# A clean Mosquitto bridge dropped commands after a broken link

- **Found by:** an independent test, by a model.
- **How it showed:** in MQTT 3.1.1 at QoS 2, 20 of 25 commands never reached the site, and all were `delivered`.
- **Cause:** the bridge counts its last connection's unreleased messages against its 20, even after a clean start. It acknowledges further ones, and drops them. Only clients with a Receive Maximum were given those places back.
- **First fix:** a new session whose CONNECT has the bridge bit gets 20 PUBRELs for no message. A bridge with `try_private false` does not set that bit.
- **Second fix:** no connection leaves many. A gateway gets [one delivery at a time](mqtt-one-shot-subscriber-lost-commands.md), and a clean session without a Receive Maximum is closed at its ninth withheld PUBREL. One at a time alone made the old test pass, but 20 cancellations and a cut still lost a command.
- **A wrong guess:** that unreleased messages add up over a bridge's connections, which would need a stored count. Mosquitto 2.0.11 lost nothing with ten left by each of four. Its source counts them at a reconnection, and then deletes them.
- **What failed:** sending those PUBRELs to every client of 3.1.1, since some libraries fail at one. Granting a clean session only QoS 1 would give Paho's `subscribe.simple` a command at every poll.
- **Test:** `TestACleanBridgeGetsEachCommandThoughManyWereLeftUnreleased` in `test`.
