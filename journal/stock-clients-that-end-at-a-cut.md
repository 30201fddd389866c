# Stock MQTT clients that end when their TLS link is cut

In a run that reset clients' links under load, a thread of Paho for Python died of `SSLEOFError`, and `mosquitto_sub` exited with "Protocol error". The edge might have sent a bad packet.
So the same resets were made between those clients and a Mosquitto broker.

| server | clients | resets | ended |
|---|---|---|---|
| Mosquitto | 8 of Paho, 8 of `mosquitto_sub` | 898 | 8 threads with `SSLEOFError` |
| Mosquitto | 40 of `mosquitto_sub` | 3,908 | 13 with "Protocol error", and 7 with "A TLS error occurred" |
| Harrowgate | 8 of `mosquitto_sub` | 598 | 1 with "Protocol error" |

Both endings come with either server, so the edge was not changed. Such a program needs something that restarts it.
