# On several groups most moves could not be called off

- **Found by:** an independent tester (a model).
- **How it showed:** `move` with the old host failed with "wrong group", after it had committed the call-off. The move could then neither finish nor be undone.
- **Cause:** It asked whether the replica was revoked with the call that inspects a gateway, which a group refuses for names that hash to another. Every other such call goes to the group of the name.
- **Fix:** It asks for the revocation itself, and does so once before it changes anything. A move that is stuck in this way is called off by running the command again.
- **Test:** `TestEveryMoveOfSeveralGroupsCanBeCalledOff`.
- **Cost:** A primary of 0.3.0 cannot be asked about such a name, so there the call-off is refused, with nothing changed.
