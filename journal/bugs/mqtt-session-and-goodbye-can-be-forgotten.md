# A limit: an MQTT session can end early, and a will can follow a goodbye

- **Found by:** reading the documents, by a model.
- **How it shows:** A persistent session is not present after its credential has used many other client identifiers. A client sends DISCONNECT to an edge that then dies, and its will is stored.
- **Cause:** A credential has eight sessions, and the one that has been unused longest gives way. A DISCONNECT counts only once it is in the log.
- **Fix, in part:** In format 6 clean sessions no longer push out a persistent one that is away: `TestCleanMQTTClientsEndNoPersistentSession` in `internal/replica/broker`.
- **Second fix:** A gateway's first eight persistent sessions give way to no other for 7 days, also if their edge is silent. Eight more are granted as extra ones, which give way to one another: `TestAPersistentMQTTSessionOutlastsItsCredentialsOthers` in `test`, and `TestMadeUpMQTTIdentifiersAreLetInAndEndNoneOfAGatewaysFirstSessions` in `internal/replica/broker`.
- **Not chosen:** Refusing the ninth would keep a device that makes up its identifiers out for good in MQTT 3.1.1, where no session expires. With the limit of 7 days, eight restarts would still cost it a week. Sparing only sessions that have been resumed does not help, since such a device resumes its own after each failed link.
- **Cost:** Format 6. A CONNECT looks up 32 seats in place of 16, and up to 16 sessions hold a gateway's commands.
- **Why the rest is open:** [No server can tell](../mqtt-what-no-server-can-fix.md#further-limits) whether a client will return, or whether a dead edge had read a goodbye. With bounded room, some session must give way or some device stay out for good.
- **Test:** `TestOnlyAGatewaysExtraMQTTSessionGivesWayToASeventeenth` and `TestAGoodbyeThatDiesWithItsEdgeLeavesTheWillToBeStoredOnce`.

**Checked independently, by a model:** By reading only. It holds that with bounded room a session must give way or a device stay out: 17 clients that return and one that has made up 17 identifiers look alike. Forgetting is still a choice, since refusing the CONNECT loses nothing. Left to try: refuse in MQTT 5, which has a reason code for that, or state a shorter Session Expiry Interval in the CONNACK of an extra session.

## Refusing the seventeenth failed

It was built for 0.8.0, and undone. A device with a new identifier at each start was refused from its seventeenth start on, and would have stored no reading for up to 7 days. Forgetting an extra session costs less: its client is told that no session is present, and one with unfinished messages or tags is never forgotten.

Two narrower rules were considered, and not built. Sparing a session whose client has returned since a newer one came would shut out a gateway with two such programs. A shorter Session Expiry Interval would not be true, since the session ends when a seventeenth comes, and not after a time.

## Refusing only for a session that has something to lose

In format 8 (`MQTTSubscribersKept`) an extra session with subscriptions stays for 7 days like the first eight, and the seventeenth CONNECT is refused. A session without subscriptions, packet ids or tags has no state, so it still gives way. A device that makes up identifiers and only publishes is therefore never shut out.

One that also subscribes is, and no rule can spare it: 17 programs that return look the same. Its operator can start the edges with `--mqtt-evict-subscribers`. So the choice is a flag of the CONNECT, which also lets earlier logs of format 8 replay as they ran.

- **Cost:** Without that flag, such a device is refused from its seventeenth start in a week.
- **Tests:** `TestNoMQTTSessionWithASubscriptionIsForgottenForAnother` in `test`, and `TestAfterFormat7ASeventeenthMQTTSessionEndsNoneThatHasSubscriptions`.
