# Splitting an MQTT connection

`mqttconn.Conn` had 280 methods and 121 fields, in 13 embedded structs that all reached into each other.

| part | owns | methods | fields |
|---|---|---|---|
| `Conn` | The socket's packets, the session, commands, checks and the connection's end | 69 | 60 |
| `publisher` | The client's messages, held packet ids and their acknowledgements | 43 | 23 |
| `subscriber` | Subscriptions, reads, positions and deliveries | 184 | 52 |

`Conn` calls the two parts' methods, and touches none of their fields. They share `env` with it, which is the time, configuration and effects, and read `connState`. Through `owner` they can only end the connection, or look at the command that is under way.

**Not split:** delivery at QoS 2. It needs most of the subscriber's state, since a delivery waits for other subscriptions' records and positions.

**Checked:** the simulator's fingerprints of 300 seeds with `-focus mqtt,any` are those of the parent commit.
