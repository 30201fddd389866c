# Members of a shared subscription ended each other after an edge was killed

- **Found by:** an independent test, by a model.
- **How it showed:** Eight `mosquitto_sub -V 5` workers with clean sessions were restarted after their edge was killed. Six got DISCONNECT 0x8E and exited with 0. With six workers at two edges one did, as under 0.5.0. The others got every record.
- **Cause:** The workers came back under new identifiers, while their dead connections still had the credential's eight sessions. Each CONNECT ended the session of a worker that had connected and not yet subscribed.
- **Fix:** In format 6 a consumer's CONNECT ends no connected session while it can have the place of a clean one that has left, or a free one of the credential's 32.
- **Test:** `TestMembersThatReturnAfterAKillEndNoOtherMembersSession`.
- **Cost:** A consumer's credential can have 32 sessions, and beyond those a connected one still gives way. A ninth member stands by, where it used to end another. A ninth persistent session is refused while the other eight are connected.
