# An edge's crash in a broadcast left listeners deaf

- **Found by:** an independent test, by a model.
- **How it showed:** Four kills of an edge during broadcasts left 863 of 12,000 Go listeners by UDP deaf for minutes. One left 4 of 100 C meters so.
- **Cause:** A listener registers again after each command, and then opens only that registration's dismissal. The edge answered at once, and saved the dismissal up to 50 ms later.
- **Fix:** The edge answers a registration by UDP only once its dismissal is saved. Until then the listener keeps asking. Wake-ups do not wait, and [take the answer along](wake-up-overtook-a-held-answer.md). Writing the file before each answer, without a sync, would have cost no time, but would not outlast a power cut.
- **Test:** `TestAListenerByUDPIsAnsweredOnlyOnceItCanBeRecalled`.
- **Cost:** That answer takes up to 50 ms and a sync longer, and at most 0.5 s. Waiting for the next regular save made a simulated month of one meter take 125 s, against about 5 by TCP. So the edge now saves sooner when a listener waits, but keeps its disk busy for at most a tenth of the time by that. The month then took 37 s. **Still open:** a Go listener that makes two quiet registrations within one save waits for no answer, and has forgotten the saved one. Holding its wake-ups back too would end that, and delay commands.
