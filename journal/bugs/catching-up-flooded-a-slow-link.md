# Catching up flooded a slow link with repeats

**Found by** an independent tester (a model).

**How it showed.** A backup missed 20 MB of 200 kB records, and returned on a link of 10 Mbit/s. Two other replicas then stopped. No write was stored for over 90 s, where the link needs 16 s. It carried 111 MB.

**Cause.** A window asked for a piece again after 450 ms without a whole answer, or as soon as the peer's beats were late. It could not make a piece smaller than one entry, and kept up to 16 on the link. The repeats queued behind the originals, so more pieces expired. Repair used the same window. A checkpoint transfer asked for its first 128 KiB every 75 ms until they had come.

**Fix.** The server tells the replica while an answer is arriving (`vsr/arrival.go`), and a piece waits for as long as its bytes move. A window whose pieces should be smaller than an entry asks for fewer of them, down to one. A transfer first asks for 4 KiB.
The same case now takes 17 s and 21 MB.

**Tests.** `TestWhatIsFetchedOverASlowLinkCrossesItOnce` and `TestAnAnswerThatStopsArrivingIsAskedForAgain` in `internal/replica/vsr/window_test.go`.

**Cost.** A source that is cut off in the middle of an answer is given up after 450 ms, where it was 150. A checkpoint of 4 to 128 KiB takes more than one round trip.
