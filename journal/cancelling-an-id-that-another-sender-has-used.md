# Cancelling an id that another sender has used

A model found this by reading the code. A regional sender has a live command `peak`. The control room, which has the right to all commands, sends its own `peak`. That send fails with nothing stored, so the control room cancels the id, and thereby cancels the region's command. It is left so.

- The control room may cancel any command within its rights, and names one only by its id. If none of its parts has arrived, the cluster gets the same requests as from a supervisor who looks at the region's command and then stops it. That must work.
- 0.5.0 does the same, since there an id has only one command.
- Every answer is true. It counts and names the recipients of the command that was cancelled, and the control room's own part is refused if it comes late.

Having a send first log its intent was considered. From then on, that credential's cancellations would pass over the other command. That would trade a command that is stopped by mistake, and can be sent again, for one that its supervisor cannot stop.

The default ids are random, and never meet. `TestACancellationWithoutACommandOfItsOwnStopsAnothersAndALatePart` shows the behaviour.

**Checked independently, by a model:** By reading only. The argument holds for the cluster, and for a cancellation from another process. It does not hold for a `Commander` whose own `Send` of that id has failed, since it knows which run it is in. Left to try: its cancellation says that it means only the caller's own command. A supervisor who has sent nothing would keep the present behaviour.
