# When a goodbye stands for a PUBCOMP

Paho's `subscribe.simple` at QoS 2 reads a PUBREL, hands on the command, and leaves without a PUBCOMP. Counting every such goodbye [lost commands](bugs/mqtt-goodbye-before-pubcomp.md) whose PUBREL was still in a proxy.

| option | result |
|---|---|
| Never count a goodbye | Built, and run with 12 waiting commands. `subscribe.simple` got the first about 70 times in 2.5 s, and never another. With 0.5.0 it had got that once. Undone. |
| Count a second goodbye at the same command | Not built. That program would run every command twice. |
| Judge by how soon the goodbye follows | Not built. A crossing goodbye can come at any time within a round trip. |
| Send the PUBREL with the PUBLISH, so that the PUBREC vouches for both | Not built. The PUBREL could no longer be withheld at a cancellation. |
| Ask for a TLS key update before the PUBREL | Go's TLS has no call for that. |
| Send every clean session a tracer: a PUBREL for no message, just before the real one | Paho answers it before it reads on, so the answer shows that both have passed any proxy. But by its source, rumqttc ends the connection at a PUBREL that it does not expect. |
| **Send tracers only to clients that have left in this way** | Chosen. `subscribe.simple` got all 12 once. With a client identifier it got the first twice. |

A client without an identifier is taken to have the habit until it shows otherwise, since that is how `subscribe.simple` connects by default. If its library fails at the tracer, it is sent no more.

At first any ordinary visit ended the habit. A tester's Paho device, which left only on getting `reboot`, then ran every reboot twice. Now only a connection that fails before it has answered a tracer ends it.

The habits are 62 bits for each credential, chosen by a hash of the client and its filter. Two programs that share a bit can make one of them get a command twice.

## What is left

Behind a proxy that turns a reset into an orderly close, a client that reads the tracer, answers it and leaves sends the same bytes as `subscribe.simple`. One needs the command again, and the other must not get it for ever.
That client must also be one that gets tracers: it has left before while it owed a PUBCOMP, or it has no identifier.

This stays as a limit, with the fate `may_have_had`. Every way to end the loss repeats a command to `subscribe.simple`, which the manual has told programs to use at QoS 2 so as to get each once.

**Checked independently, by a model:** By reading only. The two runs look alike, so no answer gives both their command exactly once. But the loss is a choice: not counting the goodbye loses nothing, and repeats the command for ever to `subscribe.simple`. That was built and failed. Left to try: presume no habit for a client without an identifier, so that its first goodbye loses nothing, or count only a second traced goodbye at the same command. The first doubles one command for `subscribe.simple`, and the second all. The loss in format 5 and the shared bits are outside the argument.

## A habit must be shown, in 0.8.0

In 0.7.0 one goodbye that owed a PUBCOMP made the habit for good, and a client without an identifier had it from the start. So a program that only ever left by a timer soon had it. Paho in a loop of 0.2 to 0.4 s, behind a proxy with 10 ms of delay, lost 1 of 300 waiting commands in 60 visits.

| option | result |
|---|---|
| Count a goodbye only after the client has left twice at one command | A timer almost never does that, and `subscribe.simple` always does. But with `msg_count` above 1 it leaves at another command each time, and would get one twice at every poll. Not enough alone. |
| End the habit at any ordinary visit | As above, a device that leaves only at `reboot` would run each reboot twice. |
| **Both: a habit that is shown at one command lasts, and one that is shown by three traced goodbyes in a row ends at any other visit** | Chosen. No habit is presumed. |
| **Two tracers** | Chosen too. A loop that looks at its timer between packets mostly stops after one that it waited for, which is the first tracer. |

The same loop then lost none in 50 visits. Those are single runs, too short to give a rate. `TestAGoodbyeBehindAProxyPassesACommandOnlyOnceTheClientAlwaysLeavesThere` has the rule.

The cost is that `subscribe.simple` gets its first command twice, also without an identifier. Habits now take two bits, so a credential has 15 for clients with an identifier and 15 for others, and those of 0.7.0 are ignored.

What remains is the proof above: a client that has shown the habit, and then leaves by a timer between the second tracer and its PUBREL, sends what it sends when it has had the command. That is now a stated limit.
