# A listener kept a new ticket that every edge refused

- **Found by:** the simulator's check that a command is heard in time.
- **How it showed:** The ticket keys were replaced just after a listener had got its ticket. It was still not hearing commands 11 s after the faults had ended.
- **Cause:** An edge may lack a new key, so the listener ignored every hint in a ticket's first 10 s. It then waited for its request's timeout, which is 5 s on a line.
- **Fix:** It asks for another ticket two timeouts after a request that got the hint, unless an edge has taken a request since.
- **Test:** `TestAValveWhoseNewTicketIsDeadAtEveryEdgeGetsAnother`.
- **Cost:** One more handshake, if the only edge that it tries lacks the key.
