# Links timed out while bytes moved

**Found by** an independent tester (a model).

**How it showed.** One write of 250 kB stopped an edge with a link of 700 kbit/s for good, and all writes behind it.

**Cause.** A replica gave each whole frame 2 s. The edge's reads had the same fault, and a replica's writes had 10 s for all that was queued.

**Fix.** `gather.Socket`, beneath TLS, times out on silence: a read when no byte comes, and a write when the peer acknowledges none.

**Tests.** `internal/base/gather/gather_test.go`.

**Cost.** A peer that stops reading is noticed after 10 to 20 s, where it was 10. Peers' pulses and edges' pings still show a dead one in 2 s.
