# A listener without UDP waited minutes at two frozen edges

- **Found by:** an independent test, by a model.
- **How it showed:** A Go listener was set to UDP on a network that blocks it. With two of three edges frozen, its command took 221 s.
- **Cause:** It fell back to two TLS connections, and nothing watched the third edge.
- **Fix:** If TLS has reached an edge, and then all its registrations by UDP go unanswered, it registers by TCP. It tries UDP again with its next ticket, or when it has lost every line.
- **Test:** `TestTwoFrozenEdgesDoNotDelayAValveWhoseUDPIsBlocked`.
- **Cost:** Three lines in place of two TLS connections.
