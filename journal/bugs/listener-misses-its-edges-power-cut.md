# A listener did not notice that all its edges had lost power

**Found by** reading the code, by a model.

**How it showed.** The edges forgot the listener, and sent it nothing. A command waited for its next check: up to 7 minutes by TCP, and 10 by UDP. By UDP a crash of all three edges did the same.

**Cause.** Until it sends something, such a gateway sees exactly what an idle one sees.

**Fix.** An edge [keeps its listeners' addresses, and recalls them](../waking-listeners.md#after-a-crash-of-every-edge) when it starts.

**Tests.** `TestAListenerByUDPHearsACommandAfterEveryEdgeHasCrashed` in `test`, and `TestARecallEndsAConnectionThatOnlyTheClientStillHas` in `internal/edge/recall`.

**What remains.** No edge can reach a gateway whose address has changed, or one whose edges all stay down or lose their folders. `TestAListenerThatNoEdgeRecallsHearsACommandAfterItsNextCheck` holds that to ten minutes.

**Open: behind a NAT.** An independent test, by a model, put listeners behind Linux's masquerade, left them idle for 630 s, and cut the edges' power for 2 s. Commands by TCP waited 58 and 83 s, against 0.27 s without the NAT. By UDP none was heard in 150 s.
The likely cause is that connection tracking takes a SYN from the server's side for invalid; no packets were captured. Most cellular gateways are behind a NAT, so this is the case that matters, and it needs a packet that a NAT passes.
