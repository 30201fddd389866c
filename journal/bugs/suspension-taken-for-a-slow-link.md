# A gateway took its suspension for a slow link

- **Found by:** the simulator, at seed 740056701 of commit d92fed45.
- **How it showed:** A gateway with 28 pending writes sent nothing for over 10 s, while the cluster took writes.
- **Cause:** The gateway was paused for 2.7 s during a handshake. That replaced its measured round trip of 92 ms with a guess of 0.9 s. It then read a "held" reply to a datagram that was 4.6 s old. A first sample replaces a guess, so the estimate became 3.8 s, and the repeat of the held writes was due after 11.4 s. A pong took only 0.6 s, but `pacer.bound` lowers only a guess. The simulator stopped 1 s before the repeat was due.
- **Fix:** A guess is not replaced by a longer round trip that began before its handshake had ended. The next datagram's reply counts as before, so a slow link is still learnt.
- **Test:** `TestAReplyThatWaitedOutASuspensionIsNotTakenForASlowLink` in `internal/gateway/route` gave the same 11.4 s without the fix. It replaces a test that fed the estimate directly, with no times of sending, and it allows 5 s where that allowed 10.
- **Cost:** Not measured. The gateway's tests on slow and lossy links pass unchanged.
