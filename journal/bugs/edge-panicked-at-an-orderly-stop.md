# An edge panicked at an orderly stop

**Found by** an independent test, by a model.

**How it showed.** An edge got SIGTERM while `consume --last` or `--until` had a call open. It panicked with a failed type assertion, and skipped the rest of its stop.

**Cause.** Those calls come to the binary port, and reach the HTTPS door in a wrapper. The loop that closes connections at the stop took each for a bare `*tls.Conn`.

**Fix.** The loop hangs up through each connection's `caller`, which has already unwrapped it.

**Test.** `TestAnEdgeStopsInOrderWithAnHTTPConnectionAtItsBinaryPort`.

**Cost.** None.
