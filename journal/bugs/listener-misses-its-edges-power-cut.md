# A listener did not notice that all its edges had lost power

**Found by** reading the code, by a model.

**How it showed.** The edges forgot the listener, and sent it nothing. A command waited for its next check: up to 7 minutes by TCP, and 10 by UDP. By UDP a crash of all three edges did the same.

**Cause.** Until it sends something, such a gateway sees exactly what an idle one sees.

**Fix.** An edge [keeps its listeners' addresses, and recalls them](../waking-listeners.md#after-a-crash-of-every-edge) when it starts.

**Tests.** `TestAListenerByUDPHearsACommandAfterEveryEdgeHasCrashed` in `test`, and `TestARecallEndsAConnectionThatOnlyTheClientStillHas` in `internal/edge/recall`.

**What remains.** No edge can reach a gateway whose address has changed, or one whose edges all stay down or lose their folders. `TestAListenerThatNoEdgeRecallsHearsACommandAfterItsNextCheck` holds that to ten minutes.

**Behind a NAT.** An independent test, by a model, put listeners behind Linux's masquerade, left them idle for 630 s, and cut the edges' power for 2 s. Commands by TCP waited 58 and 83 s, against 0.27 s without the NAT. By UDP none was heard in 150 s.

Linux's connection tracking takes a SYN from the server's side for invalid. We sent five kinds of bare segment, with made-up sequence numbers, through its masquerade to a client whose server had vanished:

| segment | SYN | RST | FIN-ACK | ACK | SYN-ACK |
|---|---|---|---|---|---|
| the client was reset | no | no | no | yes | yes |

So the edge now sends a SYN-ACK too. A bare ACK was not chosen, since a tracker may judge it by its numbers. On real processes, with the listener frozen so that it could not find out by itself, 3 of its 3 connections outlasted the recall without the SYN-ACK, and none with it. That is one run each, on Linux 7.3.
Timing commands showed nothing: in our runs the listener's connections ended, or it checked them, before the edges were back. `TestARecallEndsAConnectionBehindANAT` has a filter that drops SYNs.

**Cost.** It takes a raw socket, and so `CAP_NET_RAW`, which the edge's systemd unit now grants. Somebody who takes an edge over can then forge IP packets, and read those that come to its host. We found no way without that right: a kernel sends a SYN-ACK only in answer to a SYN, and `TCP_REPAIR` needs a greater one.
The container image runs without it. The unit has not been run under systemd with this change. By UDP nothing can help, once the NAT has forgotten the flow.
