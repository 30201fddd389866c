# Looping devices delayed newcomers at an edge with one processor

- **Found by:** a drill, and staged by an independent tester (a model).
- **How it showed:** With 6,000 faulty devices at two edges that share one core, a new gateway's first write took up to 16 s.
- **Cause:** A log of the lines of waiting hellos showed them empty for seconds, while 800 dials a second arrived. On one processor each handshake ran through the gate before the next could reach it.
  So hellos waited in the Go scheduler's queue, in no useful order, and no looping device was turned away.
- **Wrong guesses:** that the edge was pacing its handshakes, and that the test's own process was late.
- **Fix:** On one processor, a handshake yields while it holds the gate.
- **Test:** `TestANewcomerPassesLoopingDevicesOnOneProcessor` in `internal/edge/accept`. On real processes, `go test ./test -run LoopingDevices -looping 6000` gave longest waits of 10.9, 10.7 and 17.8 s before, and 0.7 and 0.5 s after, on a busy shared machine.
- **Cost:** One more turn of the scheduler for each handshake.
