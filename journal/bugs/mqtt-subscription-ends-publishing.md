# Trouble with a subscription ended an MQTT connection's publishing

**Found by** two independent testers (models).

**How it showed.** When the edges lost the primary, every subscriber was sent away and its messages at QoS 0 were lost. While the first group was down, subscribers of the other groups could not publish.

**Cause.** A read that was told to go elsewhere, or a position that got no answer, ended the connection at once. An ending connection threw away what it read.

**Fix.** Both are tried again. The client is sent away only after 15 s, and only if its own group is the one out of reach. A connection that is sent away takes messages at QoS 0 until the client has closed it.

**Test.** `TestOnlyAnEdgeThatStaysCutOffSendsASubscriberAway` and `TestAPositionInAGroupThatIsDownDoesNotEndPublishing` in `internal/edge/mqttconn`.

**Cost.** A subscriber stays 15 s at an edge that is cut off. If that edge lacks only the first group, a gateway of another stays and gets no commands until it is back.
