# A listener without UDP waited minutes at two frozen edges

- **Found by:** an independent test, by a model.
- **How it showed:** A Go listener was set to UDP on a network that blocks it. With two of three edges frozen, its command took 221 s.
- **Cause:** It fell back to two TLS connections, and nothing watched the third edge.
- **Fix:** If TLS has reached an edge, and then all its registrations by UDP go unanswered, it registers by TCP. It tries UDP again with its next ticket, or when it has lost every line.
- **Test:** `TestTwoFrozenEdgesDoNotDelayAValveWhoseUDPIsBlocked`.
- **A meter that is woken by its writes** dialled the frozen edges in turn, with growing patience: up to 21 s in the consumer's model, and 2 minutes in the simulator. It now dials the edge that answered its write (`TestAMeterWithoutUDPDialsTheEdgeThatAnsweredItsWrite`). The simulator's valves ignore which edge a consumer prefers, so they do not show the fix.
- **That still took 6.2 s,** since its datagrams got 5 s first. With a shorter wait for all, every meter with a command would dial in each election. So only a meter whose write went by TLS, and which has had no datagram since, dials after a second: `TestAMeterWithoutUDPHasItsCommandWithinFiveSecondsOfItsWrite`.
- **Cost:** Three lines in place of two TLS connections.
