# A gateway and a consumer of one name shared MQTT sessions

**Found by** an independent test, by a model.

**How it showed.** One name had both credentials, and a host's writer and reader used one client identifier. The reader's clean start made the writer's repeat at QoS 2 a second record. The writer's clean start deleted the reader's position, and an unread alarm with it.

**Cause.** Sessions, wills and the edge's table of connections went by name and client identifier, without the role.

**Fix.** From format 8 on (`MQTTRolesApart`) a session records its role. The other role cannot resume it, evict it, or delete its positions, and each role counts its own 8 clients. Wills and take-overs go by role too.

An older session's role is inferred: a gateway's persistent session has been marked since format 6, a session that can expire names its owner, and only a consumer's has a consumer's position.
One that shows none of these goes to the first client that resumes it. One that both roles had used goes to the gateway, and the consumer finds its position when it subscribes again.

Two other designs were considered, and not built:

| design | why not |
|---|---|
| Hash the role into the client identifier at the edge | Positions are named after that hash, so every stored subscription would lose its position. |
| Give consumers' sessions other keys | The switch would have to move each stored session, and some do not show their role. A wrong guess would harm names that have only one. |

**Test.** `TestOneRolesClientsLeaveTheOthersMQTTSessionsAlone`, the others in `broker/mqttroles_test.go`, and `TestAGatewayAndAConsumerOfOneNameMayUseOneClientIdentifier`.

**Cost.** One byte of checkpoint for each session. The two roles still share the name's 32 seats, so a CONNECT is refused while all 32 are in use.
