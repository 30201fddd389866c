# Waiting for Go's processors

A server's goroutines that wait in system calls keep their processors, and keep Go's monitoring thread awake.
So a door's readers now all wait in Go's poller, and the log waits between quick syncs on a processor of its own.

| `peers run -peer harrowgate -workload W1 -window 2s`, two runs each on an idle machine of 32 cores | thousand writes/s | servers' µs a write |
|---|---|---|
| `4cb9b6e4` | 218, 242 | 52.6, 45.3 |
| the door's readers wait in Go's poller | 251, 267 | 46.3, 45.2 |
| that, with two readers in place of seven | 252, 262 | 43.1, 41.9 |
| the second row, and the log's own processor | 260, 273 | 43.9, 42.3 |
