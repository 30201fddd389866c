# One slow source held up a backup that commits needed

**Found by** an independent tester (a model), on real processes. The fix for [a flooded link](catching-up-flooded-a-slow-link.md) caused it.

**How it showed.** A backup missed 20 MB, and returned as two others died. Its path from the primary was fast, and that from the remaining backup carried 1 Mbit/s. The next write was stored after 8 to over 62 s, where it had taken 2 to 7.

**Cause.** A piece stayed with its source for as long as its bytes moved, though another peer was idle. The slow source was also given the next piece.

**Fix.** A window marks a peer whose answer is overdue while it arrives. Its pieces go to an idle peer without the mark, and it gets no more while there is another source. If the replica's own link is the slow one, every peer is soon marked, and the pieces wait as before.

**Test.** `TestOneSlowSourceDoesNotHoldUpCatchingUp` in `internal/replica/vsr/window_test.go`.

**Cost.** A replica whose own link is slow can fetch a few pieces twice, until it has tried each peer.
