# Open: a gateway at QoS 2 with overlapping filters keeps a disk full

- **Found by:** an independent review, by a model. It ran `TestAQoS2SubscriberGetsItsRecordsOnceAnotherReaderHasFreedTheDisks` with other random streams.
- **How it shows:** On a full disk of 48 KiB, writes are still stopped two minutes after the faults have ended. The gateway is connected, and has acknowledged its records. But each advance of its positions is put off, and so is the deletion of a leftover one.
- **Since when:** It showed in 0 of 400 runs at `9cc0fc74`, 0 of 200 at `bedb69ff`, 2 of 200 at the next commit, `f76e8aa0`, and 3 of 120 at `dd3c9628`. That commit gave a gateway one delivery at a time. The counts are too small to prove it the cause.
- **Likely cause, not traced:** Two commits for each record use up the reserve. Several positions hold the same records, so no one advance frees any.
- **To repeat it:** At `dd3c9628`, seed `script` with `NewPCG(81, 2)`. Add `w.self.after(16*time.Second, w.heal)` before the story's `finishMQTT`, lift that function's limits to 90 and 300 s, and drop the story's last check. 15 and 84 show it too.
- **Test:** None. No fix has been tried.
