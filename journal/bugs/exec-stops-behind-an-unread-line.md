# Open: `consume --follow --exec` stops while its output is unread

- **Found by:** an independent test, by a model.
- **How it shows:** The command prints a line into a pipe whose reader is away. A record that comes after `--timeout` has passed is not run. 0.5.0 ran it.
- **Cause:** A commit waits until the pipe is read, and blocks once it is overdue.
- **Why it is open:** No fix has been tried.
- **Test:** none.
