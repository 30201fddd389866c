# Open: a retained message comes after other messages, following a gap

- **Found by:** the simulator, run with `-focus mqtt,full-disk -replay 246`, by a model.
- **How it shows:** After a gap, a subscriber gets a newer retained message that is not its first message.
- **Cause:** It is not known. The oracle may be wrong.
- **Why it is open:** It has not been traced.
- **Test:** none.
