# Open: slow commits stop fleet commands

- **Found by:** an independent test, by a model, which delayed each sync with `strace`.
- **How it shows:** With syncs of 1.5 or 2.2 s, each poll of an HTTPS gateway got 503 after 2 s. At 2.2 s `consume` got nothing either. Writes and ordinary commands worked. 0.5.0 does the same. At 1.1 s, a response with two commands now fails once, since it needs a second commit.
- **Cause, by reading:** The fixed `patience` in `internal/edge/reads` covers the commit of the permit, and each retry asks for a new one. `reportPatience` in `internal/edge/httpsdoor` is as long.
- **Left to try:** Wait for a permit while the primary answers, or let a retry use the one that has been granted since.
- **Test:** None yet.
