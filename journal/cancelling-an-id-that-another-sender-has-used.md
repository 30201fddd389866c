# Cancelling an id that another sender has used

A model found this by reading the code. A regional sender has a live command `peak`. The control room, which has the right to all commands, sends its own `peak`. That send fails with nothing stored, so the control room cancels the id, and thereby cancels the region's command. That is left so, unless one Go `Commander` makes both calls.

- The control room may cancel any command within its rights, and names one only by its id. If none of its parts has arrived, the cluster gets the same requests as from a supervisor who looks at the region's command and then stops it. That must work.
- 0.5.0 does the same, since there an id has only one command.
- Every answer is true. It counts and names the recipients of the command that was cancelled, and the control room's own part is refused if it comes late.

Having a send first log its intent was considered. From then on, that credential's cancellations would pass over the other command. That would trade a command that is stopped by mistake, and can be sent again, for one that its supervisor cannot stop.

The default ids are random, and never meet. `TestACancellationWithoutACommandOfItsOwnStopsAnothersAndALatePart` shows the behaviour.

**Checked independently, by a model:** By reading only. The argument holds for the cluster, and for a cancellation from another process. It does not hold for a `Commander` whose own `Send` of that id has failed, since it knows which run it is in.

## A `Commander` whose send has failed

Its cancellation now carries 31 bits of the failed command's digest. In format 6 another sender's command with a different digest is left alone, the caller's late part is refused, and the answer is `conflict`. Format 5 ignores the field.

"Only my own command" would have been wrong. Two control rooms may send the same command, which the cluster keeps once, under the first. If the second one's send fails, its cancellation must still stop that command.

A send that is refused because its id is taken does not count, since its caller has been told so. At first it did, and an independent test, by a model, found that a sender then could not cancel a command that it had sent itself. `TestADeviceCannotTakeTheControlRoomsNextID` failed too.

`TestACancellationAfterAFailedSendSparesAnotherSendersCommand` shows both. Its last part, with a second process, is expected to fail.
